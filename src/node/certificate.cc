#include "node/certificate.h"

#include <openssl/bn.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <functional>
#include <memory>

#include "base/error.h"

namespace nearjoin {
namespace {

constexpr long kDaySeconds = 24 * 60 * 60;
constexpr long kLifetimeDays = 3650;

template <typename T>
std::unique_ptr<T, void (*)(T*)> Own(T* object, void (*free)(T*)) {
  Require(object != nullptr, "OpenSSL to make a certificate");
  return {object, free};
}

std::string Pem(const std::function<int(BIO*)>& write) {
  const auto memory = Own(BIO_new(BIO_s_mem()), BIO_free_all);
  Require(write(memory.get()) == 1, "OpenSSL to write PEM");
  char* text = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &text);
  return {text, static_cast<size_t>(size)};
}

}  // namespace

Certificate MakeSelfSignedCertificate() {
  const auto key = Own(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const auto serial = Own(BN_new(), BN_free);
  const auto server_name =
      Own(X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, "DNS:nearjoin"), X509_EXTENSION_free);
  const auto owner = Own(X509_new(), X509_free);
  X509* certificate = owner.get();
  X509_NAME* name = X509_get_subject_name(certificate);
  const bool made =
      X509_set_version(certificate, X509_VERSION_3) &&
      BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) &&
      BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)) &&
      X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, reinterpret_cast<const unsigned char*>("nearjoin"),
                                 -1, -1, 0) &&
      X509_set_issuer_name(certificate, name) && X509_add_ext(certificate, server_name.get(), -1) &&
      X509_gmtime_adj(X509_getm_notBefore(certificate), -kDaySeconds) &&
      X509_gmtime_adj(X509_getm_notAfter(certificate), kLifetimeDays * kDaySeconds) &&
      X509_set_pubkey(certificate, key.get()) && X509_sign(certificate, key.get(), EVP_sha256());
  Require(made, "OpenSSL to sign a certificate");
  return {Pem([&](BIO* out) { return PEM_write_bio_X509(out, certificate); }), Pem([&](BIO* out) {
            return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

}  // namespace nearjoin
