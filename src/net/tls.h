// TLS 1.3 with a pre-shared key (RFC 8446, section 2.2): both ends prove that they know the
// cluster's secret without sending it, and there are no certificates to manage. One thread.
#pragma once

#include <openssl/ssl.h>

#include <array>
#include <memory>
#include <span>
#include <string>
#include <string_view>

namespace laggard::net {

// What the connections of one event loop share.
class Tls {
 public:
  explicit Tls(std::string_view secret);
  Tls(const Tls&) = delete;
  Tls& operator=(const Tls&) = delete;

 private:
  friend class TlsSession;

  static unsigned copy_key(SSL* ssl, unsigned char* key, unsigned room);

  std::array<unsigned char, 32> key_{};
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_;
};

// One end of a connection. It only turns bytes into others, so that one call of the kernel can move
// many of its records. After shake_hands() or read() has thrown Error, it is of no more use.
class TlsSession {
 public:
  enum class Side : uint8_t { kDialling, kAccepting };

  explicit TlsSession(const Tls& tls);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  void start(Side side);
  // Bytes from the peer. They must last until shake_hands() returns false, or read() zero.
  void receive(std::string_view bytes) { incoming_ = bytes; }
  // Returns whether the handshake is over. The next two need that.
  bool shake_hands();
  // Returns how much of `room` it filled.
  size_t read(std::span<char> room);
  void write(std::string_view bytes);

  // What is to go to the peer. The caller takes it away.
  std::string& outgoing() { return outgoing_; }

 private:
  static const BIO_METHOD* buffers();

  std::string_view incoming_;
  std::string outgoing_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
};

}  // namespace laggard::net
