#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/sha.h>

#include <algorithm>
#include <cstdio>

#include "model/error.h"

namespace laggard::net {
namespace {

// Readers connect from worker threads that outlive main(). OpenSSL must not be torn down under
// them.
[[maybe_unused]] const int kOpenSslStarted = OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

template <typename Object>
Object* made(Object* object) {
  if (object == nullptr) throw Error("cannot set up TLS");
  return object;
}

}  // namespace

Tls::Tls(std::string_view secret) : context_(made(SSL_CTX_new(TLS_method())), SSL_CTX_free) {
  SHA256(reinterpret_cast<const unsigned char*>(secret.data()), secret.size(), key_.data());

  SSL_CTX* context = context_.get();
  SSL_CTX_set_app_data(context, this);
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION);  // The system's may be lower.
  // Keys from these callbacks work only with SHA-256 suites.
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_psk_client_callback(
      context, [](SSL* ssl, const char*, char* identity, unsigned identity_room, unsigned char* key,
                  unsigned room) {
        std::snprintf(identity, identity_room, "laggard");
        return copy_key(ssl, key, room);
      });
  SSL_CTX_set_psk_server_callback(context, [](SSL* ssl, const char*, unsigned char* key,
                                              unsigned room) { return copy_key(ssl, key, room); });
  SSL_CTX_set_num_tickets(context, 0);
}

unsigned Tls::copy_key(SSL* ssl, unsigned char* key, unsigned room) {
  const auto& self = *static_cast<Tls*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
  if (room < self.key_.size()) return 0;
  std::ranges::copy(self.key_, key);
  return self.key_.size();
}

TlsSession::TlsSession(const Tls& tls) : ssl_(made(SSL_new(tls.context_.get())), SSL_free) {
  BIO* const bio = made(BIO_new(buffers()));
  BIO_set_data(bio, this);
  SSL_set_bio(ssl_.get(), bio, bio);
}

// OpenSSL's own memory buffers would copy each byte twice more.
const BIO_METHOD* TlsSession::buffers() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* const own =
        made(BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "session"));
    BIO_meth_set_read_ex(own, [](BIO* bio, char* room, size_t size, size_t* taken) {
      std::string_view& incoming = static_cast<TlsSession*>(BIO_get_data(bio))->incoming_;
      incoming.remove_prefix(*taken = incoming.copy(room, size));
      BIO_clear_retry_flags(bio);
      if (*taken == 0) BIO_set_retry_read(bio);
      return *taken > 0 ? 1 : 0;
    });
    BIO_meth_set_write_ex(own, [](BIO* bio, const char* bytes, size_t size, size_t* taken) {
      static_cast<TlsSession*>(BIO_get_data(bio))->outgoing_.append(bytes, *taken = size);
      return 1;
    });
    BIO_meth_set_ctrl(
        own, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return own;
  }();
  return method;
}

void TlsSession::start(Side side) {
  if (side == Side::kAccepting) return SSL_set_accept_state(ssl_.get());
  // No authority is trusted, so a server that offers a certificate instead of the key is refused.
  SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
  SSL_set_connect_state(ssl_.get());
}

bool TlsSession::shake_hands() {
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_.get());
  if (result != 1 && SSL_get_error(ssl_.get(), result) != SSL_ERROR_WANT_READ) {
    throw Error("it does not share this secret");
  }
  return result == 1;
}

size_t TlsSession::read(std::span<char> room) {
  if (incoming_.empty() && SSL_pending(ssl_.get()) == 0) return 0;
  size_t filled = 0;
  ERR_clear_error();
  const int result = SSL_read_ex(ssl_.get(), room.data(), room.size(), &filled);
  if (result != 1 && SSL_get_error(ssl_.get(), result) != SSL_ERROR_WANT_READ) {
    throw Error("it ended the connection, or its bytes were altered");
  }
  return filled;
}

void TlsSession::write(std::string_view bytes) {
  size_t written = 0;
  // An open session whose buffer takes every byte can lack nothing but memory.
  if (!bytes.empty() && SSL_write_ex(ssl_.get(), bytes.data(), bytes.size(), &written) != 1) {
    throw std::bad_alloc();
  }
}

}  // namespace laggard::net
