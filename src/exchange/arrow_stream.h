// A batch as an Arrow stream, which keeps any type. It ends in four zero bytes.
#pragma once

#include "exchange/batches.h"

namespace nearjoin {

size_t StreamBytes(const arrow::RecordBatch& batch);
void AppendStream(const arrow::RecordBatch& batch, std::string& out);
// The result shares the bytes.
Batch ReadStream(std::shared_ptr<arrow::Buffer> bytes);

}  // namespace nearjoin
