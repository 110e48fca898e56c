#include "table/reading/open_file.h"

#include <algorithm>
#include <format>

#include "base/error.h"
#include "table/ipc/ipc_file.h"
#include "table/parquet/parquet_file.h"
#include "table/reading/matrix_file.h"
#include "table/reading/range_index.h"

namespace nearjoin::table {
namespace {

[[noreturn]] void RefuseFormat(const std::string& url, std::string_view start) {
  const auto refuse = [&](std::string_view cause, const std::string& hint) {
    return Error(ErrorKind::kInput, std::format("cannot read {}: {}", url, cause), hint);
  };
  const std::string cut_short = "it was cut short or is still being written; write or copy it again";
  const std::string formats =
      "give Parquet, Arrow IPC, .npy or .fvecs files; a glob such as 'FOLDER/*.parquet' leaves others out";
  if (start.empty()) throw refuse("the file has no bytes", cut_short);
  if (start.starts_with("PAR1")) throw refuse("the Parquet file has no footer", cut_short);
  if (start.starts_with("PARE")) throw refuse("the Parquet file is encrypted", "write it without encryption");
  if (start.starts_with("version https://git-lfs"))
    throw refuse("it is a Git LFS pointer", "run git lfs pull");
  if (start.starts_with("PK\3\4") && start.find("data.pkl") != std::string_view::npos)
    throw refuse("it is a PyTorch file", "write its tensor with numpy.save(FILE, tensor.float().numpy())");
  if (start.starts_with("PK\3\4") && start.find(".npy") != std::string_view::npos)
    throw refuse("it is a NumPy .npz archive", "unpack it first, and name the .npy file of the vectors");
  if (start.starts_with("PK\3\4") || start.starts_with("\x1f\x8b")) {
    throw refuse("it is a zip or gzip archive", "unpack it first");
  }
  for (const auto& [magic, format] : {std::pair{"ORC", "ORC"},
                                      {"Obj\1", "Avro"},
                                      {"\x89HDF", "HDF5"},
                                      {"FEA1", "Feather 1"},
                                      {"\x80\4", "pickle"},
                                      {"\x80\5", "pickle"}}) {
    if (start.starts_with(magic))
      throw refuse(std::format("it is in the {} format, not Parquet", format), formats);
  }
  const bool is_text = std::ranges::all_of(start, [](uint8_t c) { return c >= ' ' || std::isspace(c) != 0; });
  if (!is_text && url.ends_with(".npy")) {
    throw refuse(
        "it has no NumPy header, so its shape and type are unknown",
        "write it with numpy.save, or numpy.lib.format.open_memmap; tofile and memmap write raw values");
  }
  throw refuse(is_text ? "it is text, such as CSV or JSON, not Parquet" : "it is not a Parquet file",
               formats);
}

DataFile::Format Identify(const FileBytes& bytes) {
  if (bytes.url().ends_with(".fvecs")) return DataFile::FVECS;
  const bool named_npy = bytes.url().ends_with(".npy");  // Its last value could spell anything.
  if (!named_npy && bytes.size() >= 12 && bytes.Read(bytes.size() - 4, 4)->ToString() == "PAR1") {
    return DataFile::PARQUET;
  }
  const std::string start = bytes.Read(0, std::min<uint64_t>(bytes.size(), 512))->ToString();
  if (start.starts_with("\x93NUMPY")) return DataFile::NPY;
  if (start.starts_with("ARROW1") || start.starts_with("\xff\xff\xff\xff")) return DataFile::IPC;
  RefuseFormat(bytes.url(), start);
}

FileBytes BytesOf(Store& store, const DataFile& file) {
  FileBytes bytes(store, PinnedObject(file));
  if (!file.footer().empty()) {
    bytes.KeepEnd(file.footer());
  } else if (file.format() == DataFile::PARQUET) {
    bytes.KeepEnd(std::max<uint64_t>(kUsualFooterBytes, file.footer_bytes()));
  }
  return bytes;
}

std::unique_ptr<FileReader> Open(FileBytes bytes, const DataFile& file, bool skip_invalid, bool is_new) {
  switch (file.format()) {
    case DataFile::IPC:
      return WithRangeIndex(OpenIpcFile(std::move(bytes), file));
    case DataFile::NPY:
      return OpenNpyFile(std::move(bytes));
    case DataFile::FVECS:
      return OpenFvecsFile(std::move(bytes));
    default:
      return WithRangeIndex(OpenParquetFile(std::move(bytes), file, skip_invalid, is_new));
  }
}

}  // namespace

ObjectInfo PinnedObject(const DataFile& file) {
  return {.url = file.url(),
          .size = file.size(),
          .version = file.version(),
          .modified_ms = file.changed_ms(),
          .pins_time = file.changed_ms() != 0};
}

std::unique_ptr<FileReader> IdentifyFile(Store& store, DataFile& file, bool skip_invalid) {
  FileBytes bytes = BytesOf(store, file);
  file.set_format(Identify(bytes));
  if (file.format() == DataFile::PARQUET && FooterBytes(bytes) > kUsualFooterBytes) {
    file.set_footer_bytes(FooterBytes(bytes));
  }
  return Open(std::move(bytes), file, skip_invalid, /*is_new=*/true);
}

std::unique_ptr<FileReader> OpenFile(Store& store, const DataFile& file, bool skip_invalid) {
  return Open(BytesOf(store, file), file, skip_invalid, /*is_new=*/false);
}

}  // namespace nearjoin::table
