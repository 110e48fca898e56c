// TLS 1.3 with pre-shared keys. The key that a caller proves it has decides what it may do.
//
// The caller's role and address travel as the key's identity, which the handshake authenticates,
// so a connection needs no greeting of its own.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

struct ssl_ctx_st;
struct ssl_st;

namespace nearjoin {

struct Keys {
  std::string client;
  std::string node;  // Empty in a client's credentials.
};

class TlsContext {
 public:
  // Calls others as the node at `own_address`, or as a client if that is empty.
  TlsContext(Keys keys, const std::string& own_address);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;

 private:
  friend class TlsSession;
  const Keys keys_;
  const std::string identity_;
  std::shared_ptr<ssl_ctx_st> context_;
};

// What lies between a session and its socket. The sessions of a thread take turns with one, which so stays in
// the cache.
struct Ciphertext {
  static Ciphertext& OfThisThread();

  std::string_view incoming;
  std::string outgoing;
};

// One side of a connection. Its calls take from the thread's Ciphertext, and append to it.
// Its methods throw kUnavailable when the connection ends, and kUsage when the keys differ.
class TlsSession {
 public:
  enum class Side { kCaller, kCallee };

  TlsSession(const TlsContext& context, Side side);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // False if it needs more input.
  bool Handshake();
  // For the callee, after the handshake: the calling node's address, or nothing for a client.
  const std::optional<std::string>& caller() const { return caller_; }

  // The number of bytes read, which is 0 if it needs more input.
  size_t Read(std::span<char> plaintext);
  // At most one record: 16 KiB.
  void Write(std::string_view plaintext);
  void FreeEmptyBuffers();

 private:
  static unsigned ProposalKey(ssl_st* ssl, const char* hint, char* identity, unsigned identity_capacity,
                              unsigned char* key, unsigned key_capacity);
  static unsigned FindKey(ssl_st* ssl, const char* identity, unsigned char* key, unsigned key_capacity);
  void ThrowUnlessWaiting();

  const TlsContext& context_;
  uint64_t writes_ = 0;
  std::optional<std::string> caller_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
};

}  // namespace nearjoin
