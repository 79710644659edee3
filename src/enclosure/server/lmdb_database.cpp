#include "enclosure/server/lmdb_database.h"

#include <fcntl.h>

#include "common/base/checksum.h"
#include "common/io/mapped_file.h"

namespace dyad::enclosure {
namespace {

// Address space only. It leaves room for copy-on-write and fragmentation of the largest table.
constexpr size_t map_bytes = 4 * gib;

Bytes view_value(const MDB_val& value) {
  return {static_cast<const std::byte*>(value.mv_data), value.mv_size};
}

uint32_t compute_record_checksum(Bytes key, Bytes value) {
  return compute_crc32c(value, compute_crc32c(key));
}

}  // namespace

StatusOr<LmdbDatabase> LmdbDatabase::open(const std::string& path) {
  LmdbDatabase database;
  database.path_ = path;
  ASSIGN_OR_RETURN(database.file_, open_file(path, O_RDWR | O_CREAT));
  database.is_in_memory_ = is_on_tmpfs(database.file_);

  MDB_env* environment = nullptr;
  RETURN_IF_ERROR(database.check_result(mdb_env_create(&environment), "open"));
  database.environment_.reset(environment);
  RETURN_IF_ERROR(database.check_result(mdb_env_set_mapsize(environment, map_bytes), "map"));
  RETURN_IF_ERROR(database.check_result(
      mdb_env_open(environment, path.c_str(), MDB_NOSUBDIR | MDB_NOLOCK, 0600), "open"));
  // A killed process may have left its last commit only in the page cache.
  RETURN_IF_ERROR(database.check_result(mdb_env_sync(environment, /*force=*/1), "sync"));

  ASSIGN_OR_RETURN(Transaction transaction, database.begin_transaction());
  RETURN_IF_ERROR(
      database.check_result(mdb_dbi_open(transaction.get(), nullptr, 0, &database.table_), "open"));
  RETURN_IF_ERROR(database.check_result(mdb_txn_commit(transaction.release()), "open"));
  return database;
}

Status LmdbDatabase::visit_records(absl::FunctionRef<Status(Bytes, Bytes)> visitor) const {
  ASSIGN_OR_RETURN(const Transaction transaction, begin_transaction());
  MDB_cursor* cursor = nullptr;  // A write transaction frees its cursors.
  RETURN_IF_ERROR(check_result(mdb_cursor_open(transaction.get(), table_, &cursor), "read"));
  MDB_val key{};
  MDB_val record{};
  int result = 0;
  while ((result = mdb_cursor_get(cursor, &key, &record, MDB_NEXT)) == 0) {
    Bytes value = view_value(record);
    const auto checksum = take_struct<uint32_t>(value);
    if (checksum != compute_record_checksum(view_value(key), value)) {
      return make_error(StatusCode::kDataLoss, "{} has a record with a wrong checksum", path_);
    }
    RETURN_IF_ERROR(visitor(view_value(key), value));
  }
  return result == MDB_NOTFOUND ? Status() : check_result(result, "read");
}

Status LmdbDatabase::commit_mutations(const std::vector<Mutation>& mutations) {
  ASSIGN_OR_RETURN(Transaction transaction, begin_transaction());
  for (const Mutation& mutation : mutations) {
    RETURN_IF_ERROR(apply_mutation(transaction.get(), mutation));
  }
  RETURN_IF_ERROR(check_result(mdb_txn_commit(transaction.release()), "commit to"));
  reserve_space();
  return {};
}

Status LmdbDatabase::check_result(int result, std::string_view operation) const {
  return result == 0 ? Status()
                     : make_error(StatusCode::kInternal, "cannot {} {}: {}", operation, path_,
                                  mdb_strerror(result));
}

StatusOr<LmdbDatabase::Transaction> LmdbDatabase::begin_transaction() const {
  MDB_txn* transaction = nullptr;
  RETURN_IF_ERROR(check_result(mdb_txn_begin(environment_.get(), nullptr, 0, &transaction),
                               "begin a transaction in"));
  return Transaction(transaction, mdb_txn_abort);
}

Status LmdbDatabase::apply_mutation(MDB_txn* transaction, const Mutation& mutation) {
  MDB_val key{mutation.key.size(), const_cast<char*>(mutation.key.data())};
  if (!mutation.value) {
    const int result = mdb_del(transaction, table_, &key, nullptr);
    return result == MDB_NOTFOUND ? Status() : check_result(result, "delete from");
  }
  const std::string& value = *mutation.value;
  const uint32_t checksum = compute_record_checksum(view_value(key), view_bytes(value));
  MDB_val record{sizeof(checksum) + value.size(), nullptr};
  RETURN_IF_ERROR(
      check_result(mdb_put(transaction, table_, &key, &record, MDB_RESERVE), "write to"));
  std::memcpy(record.mv_data, &checksum, sizeof(checksum));
  value.copy(static_cast<char*>(record.mv_data) + sizeof(checksum), value.size());
  return {};
}

// Keeps enough space allocated for a takeover to commit after the drives have filled the file
// system. LMDB holds up to three versions of a page. A failure is retried after the next commit.
void LmdbDatabase::reserve_space() {
  MDB_envinfo information{};
  MDB_stat statistics{};
  mdb_env_info(environment_.get(), &information);
  mdb_env_stat(environment_.get(), &statistics);
  const uint64_t live_page_count =
      statistics.ms_branch_pages + statistics.ms_leaf_pages + statistics.ms_overflow_pages;
  const uint64_t required_bytes = round_up(
      (information.me_last_pgno + 2 * live_page_count) * statistics.ms_psize + mib / 2, mib);
  if (required_bytes > reserved_bytes_ &&
      ::fallocate(file_.get(), FALLOC_FL_KEEP_SIZE, 0, static_cast<off_t>(required_bytes)) == 0) {
    reserved_bytes_ = required_bytes;
  }
}

}  // namespace dyad::enclosure
