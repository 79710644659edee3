#include "admin/api_client/json_parser.h"

#include <nlohmann/json.hpp>

namespace dyad::api {
namespace {

// The function names are those of nlohmann::json_sax.
class DocumentBuilder final : public Json::json_sax_t {
 public:
  Json take_document() { return std::move(values_.back()); }

  bool null() override { return add_value(nullptr); }
  bool boolean(bool value) override { return add_value(value); }
  bool number_integer(number_integer_t value) override { return add_value(value); }
  bool number_unsigned(number_unsigned_t value) override { return add_value(value); }
  bool number_float(number_float_t value, const string_t& /*text*/) override {
    return add_value(value);
  }
  bool string(string_t& value) override { return add_value(value); }
  bool binary(binary_t& /*value*/) override { return false; }
  bool key(string_t& key) override {
    keys_.push_back(key);
    return true;
  }

  bool start_array(size_t /*size*/) override { return start_container(); }
  bool end_array() override {
    const auto first = take_first_element();
    Json::array_t array(std::make_move_iterator(first), std::make_move_iterator(values_.end()));
    values_.erase(first, values_.end());
    return add_value(std::move(array));
  }

  bool start_object(size_t /*size*/) override { return start_container(); }
  bool end_object() override {
    const auto first = take_first_element();
    const auto member_count = static_cast<size_t>(values_.end() - first);
    const size_t first_key_index = keys_.size() - member_count;
    Json::object_t object;
    object.reserve(member_count);
    for (size_t index = 0; index < member_count; ++index) {
      object.emplace_back(std::move(keys_[first_key_index + index]),
                          std::move(first[static_cast<ptrdiff_t>(index)]));
    }
    keys_.resize(first_key_index);
    values_.erase(first, values_.end());
    return add_value(std::move(object));
  }

  bool parse_error(size_t /*position*/, const std::string& /*token*/,
                   const Json::exception& /*error*/) override {
    return false;
  }

 private:
  bool add_value(Json value) {
    values_.push_back(std::move(value));
    return true;
  }

  bool start_container() {
    first_indexes_.push_back(std::ssize(values_));
    return true;
  }

  std::vector<Json>::iterator take_first_element() {
    const auto first = values_.begin() + first_indexes_.back();
    first_indexes_.pop_back();
    return first;
  }

  // The contents of the open containers, outermost first.
  std::vector<Json> values_;
  std::vector<std::string> keys_;
  std::vector<ptrdiff_t> first_indexes_;  // Of each open container, in values_.
};

}  // namespace

Json parse_document(std::string_view text) {
  DocumentBuilder builder;
  return Json::sax_parse(text, &builder) ? builder.take_document() : Json(Json::value_t::discarded);
}

}  // namespace dyad::api
