#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <cerrno>
#include <cstring>
#include <format>
#include <system_error>
#include <utility>

#include "base/error.h"

namespace nearjoin {
namespace {

// The number is the version of the framing and the messages: other versions fail the handshake.
constexpr std::string_view kClientIdentity = "nearjoin/2 client";
constexpr std::string_view kNodeIdentityPrefix = "nearjoin/2 node ";

// AES-GCM is safe for 2^24 records under one key, and a connection may last for months.
constexpr uint64_t kWritesPerKey = 1 << 16;

// A sink that appends to a string, so that many records leave in one system call.
BIO* NewStringSink(std::string& destination) {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "string");
    BIO_meth_set_write(made, [](BIO* bio, const char* bytes, int size) {
      static_cast<std::string*>(BIO_get_data(bio))->append(bytes, size);
      return size;
    });
    BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return made;
  }();
  BIO* sink = BIO_new(method);
  BIO_set_data(sink, &destination);
  BIO_set_init(sink, 1);
  return sink;
}

unsigned CopyKey(const std::string& key, unsigned char* destination, unsigned capacity) {
  if (key.size() > capacity) return 0;
  std::ranges::copy(key, destination);
  return key.size();
}

}  // namespace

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
  // Frames carry their length, so a cut-off one is never mistaken for a whole.
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  // One system call a record. A larger buffer is slower, as OpenSSL moves what is left of it for every
  // record.
  SSL_CTX_set_read_ahead(context, 1);
}

TlsSession::TlsSession(const TlsContext& context, Side side, int socket, std::string& ciphertext)
    : context_(context), ssl_(SSL_new(context.context_.get()), SSL_free) {
  SSL* ssl = ssl_.get();
  Require(ssl != nullptr, "memory for a TLS session");
  SSL_set_app_data(ssl, this);
  SSL_set_bio(ssl, BIO_new_socket(socket, BIO_NOCLOSE), NewStringSink(ciphertext));
  if (side == Side::kCaller) {
    SSL_set_psk_client_callback(ssl, OfferKey);
    // No authority is trusted, so a callee that shows a certificate in place of the key is refused.
    SSL_set_verify(ssl, SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(ssl);
  } else {
    SSL_set_psk_server_callback(ssl, FindKey);
    SSL_set_accept_state(ssl);
  }
}

unsigned TlsSession::OfferKey(SSL* ssl, const char* /*hint*/, char* identity, unsigned identity_capacity,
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
    ThrowUnlessWaiting(result);
    return false;
  }
  Require(SSL_session_reused(ssl_.get()) == 1, "every handshake to rest on a pre-shared key");
  return true;
}

size_t TlsSession::Read(std::span<char> plaintext) {
  size_t count = 0;
  ERR_clear_error();
  const int result = SSL_read_ex(ssl_.get(), plaintext.data(), plaintext.size(), &count);
  if (result != 1) ThrowUnlessWaiting(result);
  return count;
}

void TlsSession::Write(std::string_view plaintext) {
  if (++writes_ % kWritesPerKey == 0) SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
  size_t count = 0;
  ERR_clear_error();
  const int result = SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &count);
  if (result != 1) ThrowUnlessWaiting(result);
}

void TlsSession::ThrowUnlessWaiting(int result) {
  const int system_error = errno;
  switch (SSL_get_error(ssl_.get(), result)) {
    case SSL_ERROR_WANT_READ:
      return;
    case SSL_ERROR_ZERO_RETURN:
      throw Error(ErrorKind::kUnavailable, "the connection was closed");
    case SSL_ERROR_SYSCALL:
      throw Error(ErrorKind::kUnavailable, std::system_category().message(system_error));
    default:
      const int code = ERR_GET_REASON(ERR_peek_error());
      const char* reason = ERR_reason_error_string(ERR_peek_error());
      const bool keys_differ = code == SSL_R_BINDER_DOES_NOT_VERIFY || code > SSL_AD_REASON_OFFSET;
      if (keys_differ && !SSL_is_init_finished(ssl_.get())) {
        throw Error(ErrorKind::kUsage, "the credentials were refused",
                    "use the credentials of that cluster, and the same version of nearjoin");
      }
      throw Error(ErrorKind::kUnavailable, std::format("TLS failed: {}", reason != nullptr ? reason : "?"));
  }
}

}  // namespace nearjoin
