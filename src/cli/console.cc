#include "cli/console.h"

#include <absl/strings/ascii.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <iostream>

namespace nearjoin {
namespace {

using google::protobuf::FieldDescriptor;

const char* NameOf(ExitCode code) {
  switch (code) {
    case ExitCode::kUsage:
      return "usage";
    case ExitCode::kInput:
      return "input";
    case ExitCode::kUnavailable:
      return "unavailable";
    case ExitCode::kCancelled:
      return "cancelled";
    case ExitCode::kSuperseded:
      return "superseded";
    case ExitCode::kInterrupted:
      return "interrupted";
    default:
      return "internal";
  }
}

// Of a repeated field, the element at `index`.
Json ValueOf(const google::protobuf::Message& message, const FieldDescriptor* field, int index) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
#define NEARJOIN_GET(Type)                                                    \
  (field->is_repeated() ? reflection.GetRepeated##Type(message, field, index) \
                        : reflection.Get##Type(message, field))
  switch (field->cpp_type()) {
    case FieldDescriptor::CPPTYPE_INT32:
      return NEARJOIN_GET(Int32);
    case FieldDescriptor::CPPTYPE_INT64:
      return NEARJOIN_GET(Int64);
    case FieldDescriptor::CPPTYPE_UINT32:
      return NEARJOIN_GET(UInt32);
    case FieldDescriptor::CPPTYPE_UINT64:
      return NEARJOIN_GET(UInt64);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return NEARJOIN_GET(Double);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return NEARJOIN_GET(Float);
    case FieldDescriptor::CPPTYPE_BOOL:
      return NEARJOIN_GET(Bool);
    case FieldDescriptor::CPPTYPE_ENUM:
      return absl::AsciiStrToLower(NEARJOIN_GET(Enum)->name());
    case FieldDescriptor::CPPTYPE_STRING:
      return NEARJOIN_GET(String);
    case FieldDescriptor::CPPTYPE_MESSAGE:
      return ToJson(NEARJOIN_GET(Message));
  }
#undef NEARJOIN_GET
  return nullptr;
}

class PrintableEntry : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& entry, const std::tm&, spdlog::memory_buf_t& out) override {
    out.append(Printable({entry.payload.data(), entry.payload.size()}));
  }
  std::unique_ptr<custom_flag_formatter> clone() const override { return std::make_unique<PrintableEntry>(); }
};

}  // namespace

void Console::SayLine(const std::string& line) const {
  if (!json && !quiet) std::cout << Printable(line) << '\n';
}

void Console::Fail(ExitCode code, const std::string& message, const std::string& hint) {
  exit_code_ = code;
  result_["error"] = {
      {"kind", NameOf(code)}, {"message", message}, {"hint", hint}, {"exit_code", static_cast<int>(code)}};
  std::cerr << std::format("error: {}\n", Printable(message));
  if (!hint.empty()) std::cerr << std::format("hint: {}\n", Printable(hint));
}

void Console::Fail(const Error& error) {
  Fail(static_cast<ExitCode>(error.kind()), error.what(), error.hint());
}

void Console::Exit() {
  if (json) std::cout << result_.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace) << '\n';
  std::cout.flush();
  std::_Exit(static_cast<int>(exit_code_));
}

Json ToJson(const google::protobuf::Message& message) {
  const google::protobuf::Descriptor& type = *message.GetDescriptor();
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  Json object = Json::object();
  for (int number = 0; number < type.field_count(); ++number) {
    const FieldDescriptor* field = type.field(number);
    Json& value = object[std::string(field->name())];
    if (field->is_repeated()) {
      value = Json::array();
      for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
        value.push_back(ValueOf(message, field, index));
      }
    } else if (!field->has_presence() || reflection.HasField(message, field)) {
      value = ValueOf(message, field, 0);
    }
  }
  return object;
}

void SetUpLogging(LogStyle style, bool verbose) {
  const bool is_node = style == LogStyle::kNode;
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<PrintableEntry>('*').set_pattern(is_node || verbose ? "%Y-%m-%dT%H:%M:%S.%eZ %l: %*"
                                                                          : "%l: %*");
  auto logger =
      std::make_shared<spdlog::logger>("nearjoin", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger->set_formatter(std::move(formatter));
  logger->set_level(verbose ? spdlog::level::debug : is_node ? spdlog::level::info : spdlog::level::warn);
  spdlog::set_default_logger(std::move(logger));
}

}  // namespace nearjoin
