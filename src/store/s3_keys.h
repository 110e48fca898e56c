// The keys that sign S3 requests.
#pragma once

#include <aws/core/auth/AWSCredentialsProviderChain.h>
#include <aws/core/client/ClientConfiguration.h>

#include <atomic>

namespace nearjoin {

// Finds a source of keys as the SDK does, and then keeps to it. When a renewal fails, the SDK's own chain
// goes on to another identity, or to none, and the store denies those.
class S3Keys final : public Aws::Auth::AWSCredentialsProvider {
 public:
  explicit S3Keys(const Aws::Client::ClientConfiguration& config);

  Aws::Auth::AWSCredentials GetAWSCredentials() override;
  // The settings say where the keys come from, so no request may go without them.
  bool names_a_source() const { return names_a_source_; }

  // Whether the calling thread's latest request should have had keys, and got none. The SDK signs and sends a
  // request on one thread, and gives a source no other way to report a failure.
  static bool FailedThisThread();

 private:
  Aws::Auth::AWSCredentials Fetch();

  std::vector<std::shared_ptr<Aws::Auth::AWSCredentialsProvider>> sources_;
  bool names_a_source_ = false;
  std::atomic<Aws::Auth::AWSCredentialsProvider*> source_ = nullptr;
};

}  // namespace nearjoin
