// What --vector-type means: the values that bytes, or integers, stand for.
#pragma once

#include <arrow/type.h>

#include <string>

#include "table/snapshot.pb.h"

namespace nearjoin::table {

// As the option spells it. Empty if none is given.
std::string NameOf(TableSpec::VectorType type);

// Whether each of the column's values is a string of bytes that is not text.
bool IsBinary(const arrow::Field& column);

// What a binary value is a list of.
arrow::Type::type PackedElement(TableSpec::VectorType type);

// Whether a list of these may be read. Floats say what they are, so one table may have them and the other
// bytes.
bool ReadsListsOf(TableSpec::VectorType type, arrow::Type::type element);

// The dims of a vector of this length in the column, which counts bytes if that is binary. 0 if they are not
// whole.
uint64_t DimsOf(uint64_t length, const arrow::Field& column, TableSpec::VectorType type);

// Some encoders subtract 128 to get a signed byte, which flips its highest bit, and others do not.
[[noreturn]] void RefuseMixedBits(const std::string& holders);

}  // namespace nearjoin::table
