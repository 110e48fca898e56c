// The certificate of the status page. Browsers and Prometheus cannot use pre-shared keys.
#pragma once

#include <string>

namespace nearjoin {

struct Certificate {
  std::string chain_pem;
  std::string key_pem;
};

// For the server name `nearjoin`.
Certificate MakeSelfSignedCertificate();

}  // namespace nearjoin
