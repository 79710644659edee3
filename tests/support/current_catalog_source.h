#pragma once

#include "controller/frontend/common/catalog_source.h"

namespace dyad {

// For a target without a coordinator: the catalog that the test gives it is always current.
class CurrentCatalogSource final : public CatalogSource {
 public:
  static CurrentCatalogSource* get_instance() {
    static CurrentCatalogSource instance;
    return &instance;
  }

  using CatalogSource::set_space_report;
  void advance_generation() { set_access_generation(get_access_generation() + 1); }
  void confirm_config(Callback<void(Status)> on_done) override { on_done({}); }
};

}  // namespace dyad
