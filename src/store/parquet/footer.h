// Arrow recurses once for each level of a Parquet schema, with no bound, so a footer is looked at first.
#pragma once

#include <parquet/type_fwd.h>

#include <cstdint>
#include <memory>
#include <span>

#include "store/arrow_file.h"

namespace nearjoin {

// Throws std::exception if it is damaged, or its schema is nested too deeply.
std::shared_ptr<parquet::FileMetaData> ParseFooter(std::span<const uint8_t> footer);

// The same for a whole file. Throws as ArrowFile::Guard does.
std::shared_ptr<parquet::FileMetaData> ReadFooter(ArrowFile& file);

}  // namespace nearjoin
