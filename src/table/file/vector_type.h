// What --vector-type means: the values that bytes, or integers, stand for.
#pragma once

#include <arrow/type.h>

#include <string>
#include <string_view>

#include "table/snapshot.pb.h"

namespace nearjoin::table {

// As the option spells it. Empty if none is given.
std::string NameOf(TableSpec::VectorType type);

// Whether each of the column's values is a string of bytes that is not text.
bool IsBinary(const arrow::Field& column);

// What a binary value is a list of.
arrow::Type::type PackedElement(TableSpec::VectorType type);

// Whether bfloat16 holds all values of such elements, if that is the type, and otherwise whether float16
// does.
bool AreShort(arrow::Type::type element, TableSpec::VectorType type);

// Whether a column that both types can read gives the same values with either.
bool ReadAlike(TableSpec::VectorType a, TableSpec::VectorType b);

// Whether a list of these may be read. Floats say what they are, so one table may have them and the other
// bytes.
bool ReadsListsOf(TableSpec::VectorType type, arrow::Type::type element);

// The dims of a vector of this length in the column, which counts bytes if that is binary. 0 if they are not
// whole.
uint64_t DimsOf(uint64_t length, const arrow::Field& column, TableSpec::VectorType type);

// Some encoders subtract 128 to get a signed byte, which flips its highest bit, and others do not.
[[noreturn]] void RefuseMixedBits(const std::string& holders);

// NumPy and Parquet have no bfloat16, so writers store its bits as such integers.
bool AreUntyped16Bits(arrow::Type::type element, TableSpec::VectorType type);
[[noreturn]] void RefuseUntyped16Bits(const std::string& url);

// Throws Unusable if a binary value is a whole file of some library, and not just a vector's values.
void RequireBareValues(std::string_view cell);

}  // namespace nearjoin::table
