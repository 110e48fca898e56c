#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <cstring>
#include <format>
#include <utility>

#include "base/error.h"

namespace nearjoin {
namespace {

// The number is the version of the framing and the messages: other versions fail the handshake.
constexpr std::string_view kClientIdentity = "nearjoin/2 client";
constexpr std::string_view kNodeIdentityPrefix = "nearjoin/2 node ";

// AES-GCM is safe for 2^24 records under one key, and a connection may last for months.
constexpr uint64_t kWritesPerKey = 1 << 16;

// It stands in for the socket, so that many records share a system call.
BIO* NewCiphertextBio() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "ciphertext");
    BIO_meth_set_read(made, [](BIO* bio, char* bytes, int size) {
      std::string_view& incoming = Ciphertext::OfThisThread().incoming;
      const size_t count = incoming.copy(bytes, size);
      incoming.remove_prefix(count);
      BIO_clear_retry_flags(bio);
      if (count == 0) BIO_set_retry_read(bio);
      return count == 0 ? -1 : static_cast<int>(count);
    });
    BIO_meth_set_write(made, [](BIO*, const char* bytes, int size) {
      Ciphertext::OfThisThread().outgoing.append(bytes, size);
      return size;
    });
    BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return made;
  }();
  BIO* bio = BIO_new(method);
  Require(bio != nullptr, "memory for a TLS session");
  BIO_set_init(bio, 1);
  return bio;
}

unsigned CopyKey(const std::string& key, unsigned char* destination, unsigned capacity) {
  if (key.size() > capacity) return 0;
  std::ranges::copy(key, destination);
  return key.size();
}

}  // namespace

Ciphertext& Ciphertext::OfThisThread() {
  thread_local Ciphertext ciphertext;
  return ciphertext;
}

TlsContext::TlsContext(Keys keys, const std::string& own_address)
    : keys_(std::move(keys)),
      identity_(own_address.empty() ? std::string(kClientIdentity)
                                    : std::format("{}{}", kNodeIdentityPrefix, own_address)),
      context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  Require(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
              SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
              SSL_CTX_set1_groups_list(context, "X25519") == 1,
          "OpenSSL to offer TLS 1.3");

  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
}

TlsSession::TlsSession(const TlsContext& context, Side side)
    : context_(context), ssl_(SSL_new(context.context_.get()), SSL_free) {
  SSL* ssl = ssl_.get();
  Require(ssl != nullptr, "memory for a TLS session");
  SSL_set_app_data(ssl, this);
  BIO* bio = NewCiphertextBio();
  SSL_set_bio(ssl, bio, bio);
  if (side == Side::kCaller) {
    SSL_set_psk_client_callback(ssl, ProposalKey);
    // No authority is trusted, so a callee that shows a certificate in place of the key is refused.
    SSL_set_verify(ssl, SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(ssl);
  } else {
    SSL_set_psk_server_callback(ssl, FindKey);
    SSL_set_accept_state(ssl);
  }
}

unsigned TlsSession::ProposalKey(SSL* ssl, const char* /*hint*/, char* identity, unsigned identity_capacity,
                                 unsigned char* key, unsigned key_capacity) {
  const TlsContext& context = static_cast<TlsSession*>(SSL_get_app_data(ssl))->context_;
  if (context.identity_.size() >= identity_capacity) return 0;
  std::memcpy(identity, context.identity_.c_str(), context.identity_.size() + 1);
  const bool is_client = context.identity_ == kClientIdentity;
  return CopyKey(is_client ? context.keys_.client : context.keys_.node, key, key_capacity);
}

unsigned TlsSession::FindKey(SSL* ssl, const char* identity, unsigned char* key, unsigned key_capacity) {
  TlsSession& session = *static_cast<TlsSession*>(SSL_get_app_data(ssl));
  const std::string_view claim = identity;
  // A caller may offer several identities. OpenSSL checks the last one that we give a key for.
  session.caller_.reset();
  if (claim == kClientIdentity) return CopyKey(session.context_.keys_.client, key, key_capacity);
  if (!claim.starts_with(kNodeIdentityPrefix)) return 0;
  session.caller_ = claim.substr(kNodeIdentityPrefix.size());
  return CopyKey(session.context_.keys_.node, key, key_capacity);
}

bool TlsSession::Handshake() {
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_.get());
  if (result != 1) {
    ThrowUnlessWaiting();
    return false;
  }
  Require(SSL_session_reused(ssl_.get()) == 1, "every handshake to rest on a pre-shared key");
  return true;
}

size_t TlsSession::Read(std::span<char> plaintext) {
  size_t count = 0;
  const int result = SSL_read_ex(ssl_.get(), plaintext.data(), plaintext.size(), &count);
  if (result != 1) ThrowUnlessWaiting();
  return count;
}

void TlsSession::Write(std::string_view plaintext) {
  if (++writes_ % kWritesPerKey == 0) SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
  size_t count = 0;
  const int result = SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &count);
  if (result != 1) ThrowUnlessWaiting();
}

void TlsSession::FreeEmptyBuffers() { SSL_free_buffers(ssl_.get()); }

void TlsSession::ThrowUnlessWaiting() {
  const unsigned long failure = ERR_peek_error();
  if (failure == 0 && SSL_want_read(ssl_.get())) return;
  ERR_clear_error();
  if (failure == 0) throw Error(ErrorKind::kUnavailable, "the connection was closed");
  const int code = ERR_GET_REASON(failure);
  const bool keys_differ = code == SSL_R_BINDER_DOES_NOT_VERIFY || code > SSL_AD_REASON_OFFSET;
  if (keys_differ && !SSL_is_init_finished(ssl_.get())) {
    throw Error(ErrorKind::kUsage, "the credentials were refused",
                "use the credentials of that cluster, and the same version of nearjoin");
  }
  const char* reason = ERR_reason_error_string(failure);
  throw Error(ErrorKind::kUnavailable, std::format("TLS failed: {}", reason != nullptr ? reason : "?"));
}

}  // namespace nearjoin
