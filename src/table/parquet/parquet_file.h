#pragma once

#include <parquet/metadata.h>

#include "table/file/file_reader.h"

namespace nearjoin::table {

inline constexpr uint64_t kUsualFooterBytes = 16 << 10;

// The size of a Parquet file's footer, with the place of a seal before it and the trailer after it.
uint64_t FooterBytes(const FileBytes& bytes);

std::shared_ptr<parquet::FileMetaData> ReadFooter(const FileBytes& bytes);
// The footer's `created_by`.
std::string WriterOf(const FileBytes& bytes);

// One that `is_new` to the job is also checked for being just one file.
std::unique_ptr<FileReader> OpenParquetFile(FileBytes bytes, const DataFile& file, bool skip_invalid,
                                            bool is_new);

}  // namespace nearjoin::table
