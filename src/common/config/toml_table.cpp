#include "common/config/toml_table.h"

#include <absl/strings/str_join.h>
#include <iconv.h>
#include <toml++/toml.h>

#include <filesystem>
#include <set>
#include <sstream>

#include "common/base/bytes.h"
#include "common/base/file.h"
#include "common/base/units.h"

namespace dyad {
namespace {

constexpr size_t max_file_bytes = mib;

std::vector<const toml::node*> list_elements(const toml::node* node) {
  std::vector<const toml::node*> elements;
  if (node != nullptr && node->is_array()) {
    for (const toml::node& element : *node->as_array()) {
      elements.push_back(&element);
    }
  } else if (node != nullptr) {
    elements.push_back(node);
  }
  return elements;
}

// Windows PowerShell redirects output as UTF-16. Without a BOM, a zero byte shows that encoding,
// because a TOML file begins with an ASCII character. toml++ skips the converted BOM.
StatusOr<std::string> convert_to_utf8(std::string text, const std::string& path) {
  const bool is_little_endian = text.starts_with("\xff\xfe") || text.find('\0') == 1;
  if (!is_little_endian && !text.starts_with("\xfe\xff") && !text.starts_with('\0')) {
    return text;
  }
  iconv_t converter = ::iconv_open("UTF-8", is_little_endian ? "UTF-16LE" : "UTF-16BE");
  if (reinterpret_cast<intptr_t>(converter) == -1) {
    return make_errno_error(fmt::format("cannot convert {} from UTF-16", path));
  }
  std::string result(2 * text.size(), '\0');
  char* input = text.data();
  char* output = result.data();
  size_t input_bytes = text.size();
  size_t output_bytes = result.size();
  ::iconv(converter, &input, &input_bytes, &output, &output_bytes);
  ::iconv_close(converter);
  result.resize(result.size() - output_bytes);
  if (input_bytes > 0) {
    return make_input_error("{}:{}: invalid UTF-16", path, std::ranges::count(result, '\n') + 1);
  }
  return result;
}

}  // namespace

struct TomlTable::Document {
  struct OpenTable {
    const toml::table* table;
    std::set<std::string, std::less<>> known_keys;
  };

  // Returns the index of `table` in `tables`.
  size_t open_table(const toml::table& table) {
    const auto [entry, inserted] = table_indexes.try_emplace(&table, tables.size());
    if (inserted) {
      tables.push_back({.table = &table});
    }
    return entry->second;
  }

  std::string format_location(const toml::node& node) const {
    const toml::source_index line = node.source().begin.line;
    return &node == &root || line == 0 ? path : fmt::format("{}:{}", path, line);
  }

  const toml::node* find_value(size_t table_index, std::string_view key, bool required) {
    auto& [table, known_keys] = tables[table_index];
    known_keys.emplace(key);
    const toml::node* node = table->get(key);
    if (node == nullptr && required) {
      missing_key_error.Update(
          make_input_error("{}: missing required key '{}'", format_location(*table), key));
    }
    return node;
  }

  std::string path;
  std::filesystem::path directory;
  toml::table root;
  toml::table empty_table;
  std::vector<OpenTable> tables;
  std::map<const toml::table*, size_t> table_indexes;
  Status invalid_value_error;
  Status missing_key_error;
};

StatusOr<TomlTable> TomlTable::load(const std::string& path) {
  ASSIGN_OR_RETURN(const std::string text, read_file(path, max_file_bytes));
  return parse(text, path);
}

StatusOr<TomlTable> TomlTable::parse(std::string_view text, const std::string& path) {
  auto document = std::make_shared<Document>();
  document->path = path;
  ASSIGN_OR_RETURN(const std::string utf8_text, convert_to_utf8(std::string(text), path));
  try {
    document->directory = std::filesystem::absolute(path).parent_path();
    document->root = toml::parse(utf8_text);
  } catch (const toml::parse_error& error) {
    return make_input_error("{}:{}: {}", path, error.source().begin.line, error.description());
  } catch (const std::filesystem::filesystem_error& error) {
    return make_input_error("cannot resolve path '{}': {}", path, error.code().message());
  }
  const size_t root_index = document->open_table(document->root);
  return TomlTable(std::move(document), root_index);
}

bool TomlTable::contains(std::string_view key) const {
  return document_->find_value(table_index_, key, false) != nullptr;
}

std::map<std::string, uint64_t> TomlTable::list_key_lines() const {
  std::map<std::string, uint64_t> lines;
  for (const auto& [key, value] : *document_->tables[table_index_].table) {
    lines.emplace_hint(lines.end(), key.str(), key.source().begin.line);
  }
  return lines;
}

bool TomlTable::get_bool(std::string_view key, Default<bool> default_value) const {
  const toml::node* node = document_->find_value(table_index_, key, !default_value);
  if (node == nullptr) {
    return default_value.value_or(false);
  }
  if (!node->is_boolean()) {
    reject_value(key, "expected true or false, without quotes");
  }
  return node->value_or(false);
}

uint64_t TomlTable::get_integer(std::string_view key, uint64_t min, uint64_t max,
                                Default<uint64_t> default_value) const {
  const toml::node* node = document_->find_value(table_index_, key, !default_value);
  if (node == nullptr) {
    return default_value.value_or(min);
  }
  const int64_t value = node->value_exact<int64_t>().value_or(-1);
  if (std::cmp_less(value, min) || std::cmp_greater(value, max)) {
    reject_value(key, fmt::format("expected an integer from {} to {}, without quotes", min, max));
    return min;
  }
  return static_cast<uint64_t>(value);
}

double TomlTable::get_number(std::string_view key, double min, double max,
                             Default<double> default_value) const {
  const toml::node* node = document_->find_value(table_index_, key, !default_value);
  if (node == nullptr) {
    return default_value.value_or(min);
  }
  const std::optional<double> value = node->value<double>();
  if (value && min <= *value && *value <= max) {
    return *value;
  }
  reject_value(key, fmt::format("expected a number from {} to {}, without quotes", min, max));
  return min;
}

std::optional<std::string> TomlTable::find_string(std::string_view key, bool required) const {
  const toml::node* node = document_->find_value(table_index_, key, required);
  if (node == nullptr) {
    return std::nullopt;
  }
  if (!node->is_string()) {
    reject_value(key, "expected a quoted string");
  }
  return node->value<std::string>();
}

std::string TomlTable::get_string(std::string_view key, Default<std::string> default_value) const {
  return find_string(key, !default_value).value_or(default_value.value_or(""));
}

uint64_t TomlTable::get_size(std::string_view key, Default<uint64_t> default_value) const {
  const toml::node* node = document_->find_value(table_index_, key, false);
  if (node != nullptr && node->is_integer()) {
    return unwrap_result(key, parse_size(std::to_string(node->as_integer()->get())));
  }
  if (node != nullptr && !node->is_string()) {
    reject_value(key, "expected a size such as 4096 or \"512MiB\"");
  }
  return get_parsed(key, parse_size, default_value);
}

Duration TomlTable::get_duration(std::string_view key, Default<Duration> default_value) const {
  const toml::node* node = document_->find_value(table_index_, key, false);
  if (node != nullptr && !node->is_string()) {
    reject_value(key, "expected a duration with a unit, such as \"250ms\"");
  }
  return get_parsed(key, parse_duration, default_value);
}

Endpoint TomlTable::get_endpoint(std::string_view key) const {
  return get_parsed(key, parse_endpoint);
}

std::string TomlTable::resolve_path(std::string_view key, const std::string& path) const {
  if (path.empty() || path.find('\0') != std::string::npos) {
    reject_value(key, "expected a non-empty path without NUL characters");
  }
  return document_->directory / path;
}

std::string TomlTable::get_path(std::string_view key, Default<std::string> default_value) const {
  const std::optional<std::string> path = find_string(key, !default_value);
  return path ? resolve_path(key, *path) : default_value.value_or("");
}

std::vector<std::string> TomlTable::get_strings(std::string_view key) const {
  std::vector<std::string> texts;
  for (const toml::node* element : list_elements(document_->find_value(table_index_, key, false))) {
    if (!element->is_string()) {
      reject_value(key, "expected an array of quoted strings");
      return {};
    }
    texts.push_back(element->as_string()->get());
  }
  return texts;
}

std::vector<std::string> TomlTable::get_paths(std::string_view key) const {
  std::vector<std::string> paths = get_strings(key);
  for (std::string& path : paths) {
    path = resolve_path(key, path);
  }
  return paths;
}

std::vector<Endpoint> TomlTable::get_endpoints(std::string_view key) const {
  std::vector<Endpoint> endpoints;
  for (const std::string& text : get_strings(key)) {
    endpoints.push_back(unwrap_result(key, parse_endpoint(text)));
  }
  return endpoints;
}

std::vector<TomlTable> TomlTable::get_tables(std::string_view key) const {
  std::vector<TomlTable> tables;
  for (const toml::node* element : list_elements(document_->find_value(table_index_, key, false))) {
    if (!element->is_table()) {
      reject_value(key, fmt::format("expected an array of tables, such as [[{}]]", key));
      return {};
    }
    tables.push_back({document_, document_->open_table(*element->as_table())});
  }
  return tables;
}

TomlTable TomlTable::get_table(std::string_view key) const {
  const toml::node* node = document_->find_value(table_index_, key, false);
  const toml::table* table = node != nullptr ? node->as_table() : nullptr;
  if (node != nullptr && table == nullptr) {
    reject_value(key, fmt::format("expected a table, such as [{}]", key));
  }
  return {document_, document_->open_table(table != nullptr ? *table : document_->empty_table)};
}

void TomlTable::reject_value(std::string_view key, std::string_view reason) const {
  const toml::table* table = document_->tables[table_index_].table;
  const toml::node* node = table->get(key);
  // The caller may be rejecting the placeholder of a missing key, which must not hide the cause.
  Status& error = node != nullptr ? document_->invalid_value_error : document_->missing_key_error;
  error.Update(make_input_error(
      "{}: {}: {}", document_->format_location(node != nullptr ? *node : *table), key, reason));
}

Status TomlTable::validate() const {
  RETURN_IF_ERROR(document_->invalid_value_error);
  for (const auto& [table, known_keys] : document_->tables) {
    for (const auto& [key, value] : *table) {
      if (!known_keys.contains(key.str())) {
        return make_input_error("{}:{}: unknown key '{}'; expected one of: {}", document_->path,
                                key.source().begin.line, key.str(),
                                absl::StrJoin(known_keys, ", "));
      }
    }
  }
  return document_->missing_key_error;
}

std::string format_toml_string(std::string_view text) {
  const toml::value<std::string> value{std::string(text)};
  std::ostringstream output;
  output << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return output.str();
}

std::string format_toml_strings(const std::vector<std::string>& texts) {
  const auto append_literal = [](std::string* output, const std::string& text) {
    *output += format_toml_string(text);
  };
  return "[" + absl::StrJoin(texts, ", ", append_literal) + "]";
}

}  // namespace dyad
