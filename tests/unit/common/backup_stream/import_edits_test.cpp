#include "common/backup_stream/import_edits.h"

#include <gtest/gtest.h>

#include "common/config/feature_use.h"
#include "common/config/volume_deletion.h"
#include "support/backup_streams.h"
#include "support/status_assertions.h"
#include "support/store_array_config.h"

namespace dyad::backup {
namespace {

TEST(ImportEdits, UnfinishedImportRefusesARollbackUntilItIsCancelled) {
  wire::ArrayConfig config = make_test_store_config(1);
  const ImportSpec spec{.name = "import1", .volume_name = "copy", .header = make_test_header(mib)};
  ASSERT_OK(begin_import(config, spec, std::nullopt, {}, SeededBytes(7)));
  EXPECT_ERROR(check_features_unused(config, 3),
               "in use: unfinished imports (import 'import1'); for unfinished imports, wait until "
               "'dyad snapshot import' has ended");
  EXPECT_OK(check_features_unused(config, 4));

  erase_volume(config, find_import(config, spec.name).value()->id());
  EXPECT_OK(check_features_unused(config, 3));
}

}  // namespace
}  // namespace dyad::backup
