// Reads a fuzzer's input as choices, such as how to spoil a sound message. One thread at a time.
#pragma once

#include <google/protobuf/io/coded_stream.h>

#include <string>
#include <string_view>
#include <vector>

namespace laggard::fuzz {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

class Input {
 public:
  explicit Input(std::string_view bytes) : rest_(bytes) {}

  bool empty() const { return rest_.empty(); }
  std::string_view bytes(size_t count) {
    const std::string_view taken = rest_.substr(0, count);
    rest_.remove_prefix(taken.size());
    return taken;
  }
  uint64_t number(size_t width = 1) {
    uint64_t value = 0;
    bytes(width).copy(reinterpret_cast<char*>(&value), sizeof value);
    return value;
  }

 private:
  std::string_view rest_;
};

inline std::string varint(uint64_t value) {
  uint8_t bytes[10];
  return {bytes, CodedOutputStream::WriteVarint64ToArray(value, bytes)};
}

// Follows a path of field places into a message of any type and changes what it finds there, so
// that the result still parses.
inline std::string spoil_field(std::string_view message, Input& input, int depth) {
  struct Field {
    size_t start, value, end;
    uint32_t tag;
  };
  std::vector<Field> fields;
  CodedInputStream stream(reinterpret_cast<const uint8_t*>(message.data()), message.size());
  for (size_t start = 0; const uint32_t tag = stream.ReadTag(); start = stream.CurrentPosition()) {
    size_t value = stream.CurrentPosition();
    uint64_t number = 0;
    if (!(tag % 8 == 1 ? stream.ReadLittleEndian64(&number) : stream.ReadVarint64(&number))) break;
    if (tag % 8 == 2) value = stream.CurrentPosition();
    if (tag % 8 > 2 || (tag % 8 == 2 && (number > message.size() || !stream.Skip(number)))) break;
    fields.push_back({start, value, static_cast<size_t>(stream.CurrentPosition()), tag});
  }
  std::string spoilt(message);
  const uint64_t choice = input.number();
  const auto any_number = [&] { return input.number(size_t{1} << input.number() % 4); };
  if (fields.empty() || depth == 0 || choice % 16 == 15) {
    const std::string_view bytes = input.bytes(input.number() % 9);
    return spoilt.replace(input.number(2) % (message.size() + 1), bytes.size(), bytes);
  }
  // Proto3 leaves out fields that are zero.
  if (choice % 16 == 14) return spoilt + varint((1 + choice / 16) * 8) + varint(any_number());

  const Field& field = fields[choice / 16 % fields.size()];
  std::string replacement = varint(field.tag);
  if (choice % 16 == 13) {
    replacement.clear();
  } else if (field.tag % 8 == 0) {
    replacement += varint(any_number());
  } else if (field.tag % 8 == 1) {
    const uint64_t value = any_number();
    replacement.append(reinterpret_cast<const char*>(&value), sizeof value);
  } else {
    const std::string inner =
        spoil_field(message.substr(field.value, field.end - field.value), input, depth - 1);
    replacement += varint(inner.size()) + inner;
  }
  return spoilt.replace(field.start, field.end - field.start, replacement);
}

inline std::string spoil(const std::string& message, Input& input) {
  switch (input.number() % 8) {
    case 0:
      return std::string(input.bytes(input.number()));
    case 1:
      return message + std::string(input.bytes(input.number()));
    default:
      return spoil_field(message, input, 6);
  }
}

}  // namespace laggard::fuzz
