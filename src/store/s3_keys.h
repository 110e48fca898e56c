// The keys that sign S3 requests.
#pragma once

#include <aws/core/auth/AWSCredentialsProviderChain.h>
#include <aws/core/client/ClientConfiguration.h>

#include <atomic>

namespace nearjoin {

// Keeps to one source of keys: the one that the settings name, or else the machine's role. When a source
// fails, the SDK's own chain goes on to another identity, or to none.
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
  std::shared_ptr<Aws::Auth::AWSCredentialsProvider> source_;  // Null if there is none that can work.
  bool names_a_source_ = false;
  std::atomic<bool> needs_keys_ = false;  // So does a machine whose role has once given some.
};

}  // namespace nearjoin
