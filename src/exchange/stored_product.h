// A product as one file in the store, from which a selection reads only the pages that it needs.
#pragma once

#include <optional>
#include <string>

#include "exchange/product.h"
#include "store/store.h"

namespace nearjoin {

// Replaces any existing file. Tasks are deterministic, so that changes nothing unless the file was damaged.
void StoreProduct(Store& store, const std::string& url, const Product& product);

// Empty if the file is missing or damaged.
std::optional<Batch> SelectStored(Store& store, const std::string& url, const Selection& selection);

}  // namespace nearjoin
