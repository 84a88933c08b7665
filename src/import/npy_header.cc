#include "import/npy_header.h"

#include <boost/endian/conversion.hpp>

#include <regex>

#include "import/formats.h"
#include "model/error.h"

namespace laggard::importer {
namespace {

constexpr std::string_view kMagic = "\x93NUMPY";
constexpr size_t kMaxHeaderBytes = 8192;

// Splits off the text of the header, leaving the data in `file`.
std::string take_header(std::string_view& file) {
  if (!file.starts_with(kMagic)) throw Error("this is not a .npy file");
  if (file.size() < 12) throw Error("the file is cut off inside its header");
  const auto* const bytes = reinterpret_cast<const unsigned char*>(file.data());
  const int version = bytes[6];
  if (version < 1 || version > 3) throw Error(".npy version {} is unknown", version);
  const size_t start = version == 1 ? 10 : 12;
  const size_t length = version == 1 ? boost::endian::load_little_u16(bytes + 8)
                                     : boost::endian::load_little_u32(bytes + 8);
  if (length > kMaxHeaderBytes) throw Error("the header is not that of a plain array of numbers");
  if (file.size() < start + length) throw Error("the file is cut off inside its header");
  std::string header(file.substr(start, length));
  file.remove_prefix(start + length);
  return header;
}

}  // namespace

bool is_npy(std::string_view file) { return file.starts_with(kMagic); }

Array parse_npy(std::string_view file) {
  static const std::regex type(R"(['"]descr['"] *: *['"]([<>|=]?)([\w\[\]]{1,16})['"])");
  static const std::regex order(R"(['"]fortran_order['"] *: *(True|False))");
  static const std::regex shape(R"(['"]shape['"] *: *(\([\d, L]*\)))");
  const std::string header = take_header(file);
  Array array;
  std::smatch parts;
  if (!std::regex_search(header, parts, order)) throw Error("the header gives no memory order");
  array.fortran_order = parts[1] == "True";
  if (!std::regex_search(header, parts, type)) throw Error("the array holds no plain numbers");
  array.big_endian = parts[1] == ">";
  array.type = parts[2];
  if (!std::regex_search(header, parts, shape)) throw Error("the header gives no shape");
  array.shape = parts[1];
  array.data = file;
  return array;
}

}  // namespace laggard::importer
