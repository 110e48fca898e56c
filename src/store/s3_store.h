// The store on Amazon S3, or on a server with the same API.
#pragma once

#include <memory>

#include "store/store.h"

namespace nearjoin {

std::unique_ptr<Store> OpenS3Store();

}  // namespace nearjoin
