// A strict reader for hand-written TOML files:
//
//   ASSIGN_OR_RETURN(const TomlTable file, TomlTable::load(path));
//   Options options{.name = file.get_string("name"), .size_bytes = file.get_size("size", gib)};
//   RETURN_IF_ERROR(file.validate());
//
// A getter without a default value requires its key. A getter that fails records the error and
// returns a placeholder, so no result may be used before validate() succeeds.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/status.h"
#include "common/base/time.h"
#include "common/io/endpoint.h"

namespace dyad {

// A copyable handle to one table of a parsed file.
class TomlTable {
 public:
  template <typename T>
  using Default = const std::optional<T>&;

  static StatusOr<TomlTable> load(const std::string& path);
  // `text` is UTF-8 or UTF-16. `path` names the file in errors, and is the base of relative paths.
  static StatusOr<TomlTable> parse(std::string_view text, const std::string& path);

  bool contains(std::string_view key) const;
  // Returns each key of this table with its line.
  std::map<std::string, uint64_t> list_key_lines() const;

  bool get_bool(std::string_view key, Default<bool> default_value = {}) const;
  uint64_t get_integer(std::string_view key, uint64_t min, uint64_t max,
                       Default<uint64_t> default_value = {}) const;
  // Accepts an integer or a floating-point value.
  double get_number(std::string_view key, double min, double max,
                    Default<double> default_value = {}) const;
  std::string get_string(std::string_view key, Default<std::string> default_value = {}) const;
  // Accepts a byte count, or a string for parse_size.
  uint64_t get_size(std::string_view key, Default<uint64_t> default_value = {}) const;
  Duration get_duration(std::string_view key, Default<Duration> default_value = {}) const;
  Endpoint get_endpoint(std::string_view key) const;
  // Returns an absolute path, resolved against the file's directory. A default is returned as is.
  std::string get_path(std::string_view key, Default<std::string> default_value = {}) const;

  // Converts a string with `parse_text`.
  template <typename T>
  T get_parsed(std::string_view key, StatusOr<T> (*parse_text)(std::string_view),
               Default<std::type_identity_t<T>> default_value = {}) const {
    const std::optional<std::string> text = find_string(key, !default_value);
    return text ? unwrap_result(key, parse_text(*text)) : default_value.value_or(T{});
  }

  // An absent key is an empty array, and a single value is an array of one.
  std::vector<std::string> get_strings(std::string_view key) const;
  std::vector<std::string> get_paths(std::string_view key) const;
  std::vector<Endpoint> get_endpoints(std::string_view key) const;
  std::vector<TomlTable> get_tables(std::string_view key) const;
  // An absent key is an empty table.
  TomlTable get_table(std::string_view key) const;

  // Records the error "<path>:<line>: <key>: <reason>", for a check of the caller's own.
  void reject_value(std::string_view key, std::string_view reason) const;

  // Covers the whole file. Returns the first invalid value, else the first key that no getter has
  // asked for, else the first missing key.
  Status validate() const;

 private:
  struct Document;

  TomlTable(std::shared_ptr<Document> document, size_t table_index)
      : document_(std::move(document)), table_index_(table_index) {}

  std::optional<std::string> find_string(std::string_view key, bool required) const;
  std::string resolve_path(std::string_view key, const std::string& path) const;

  template <typename T>
  T unwrap_result(std::string_view key, StatusOr<T> result) const {
    if (!result.ok()) {
      reject_value(key, get_message(result.status()));
    }
    return std::move(result).value_or(T{});
  }

  std::shared_ptr<Document> document_;
  size_t table_index_;
};

// Return TOML literals, for code that writes a file.
std::string format_toml_string(std::string_view text);
std::string format_toml_strings(const std::vector<std::string>& texts);

}  // namespace dyad
