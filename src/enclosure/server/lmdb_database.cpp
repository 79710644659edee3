#include "enclosure/server/lmdb_database.h"

#include <fcntl.h>

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>
#include <csignal>
#include "common/base/checksum.h"
#include "common/io/mapped_file.h"

namespace dyad::enclosure {
namespace {

// Address space only. It leaves room for copy-on-write and fragmentation of the largest table.
constexpr size_t map_bytes = 4 * gib;

Bytes view_value(const MDB_val& value) {
  return {static_cast<const std::byte*>(value.mv_data), value.mv_size};
}

uint64_t get_store_file_bytes(const FileDescriptor& file) {
  return std::max<off_t>(::lseek(file.get(), 0, SEEK_END), 0);
}

}  // namespace

uint32_t compute_record_checksum(Bytes key, Bytes value) {
  return compute_crc32c(value, compute_crc32c(key));
}

StatusOr<LmdbDatabase> LmdbDatabase::open_descriptor(const std::string& path, int flags) {
  LmdbDatabase database;
  database.path_ = path;
  ASSIGN_OR_RETURN(database.file_, open_file(path, O_RDWR | flags));
  ASSIGN_OR_RETURN(database.entry_, DirectoryEntry::open(path));
  database.is_in_memory_ = is_on_tmpfs(database.file_);
  database.file_bytes_ = get_store_file_bytes(database.file_);
  return database;
}

StatusOr<LmdbDatabase> LmdbDatabase::create(const std::string& path) {
  ASSIGN_OR_RETURN(LmdbDatabase database, open_descriptor(path, O_CREAT | O_TRUNC));
  RETURN_IF_ERROR(database.open_environment());
  return database;
}

StatusOr<LmdbDatabase> LmdbDatabase::open(const std::string& path) {
  ASSIGN_OR_RETURN(LmdbDatabase database, open_descriptor(path, 0));
  if (database.file_bytes_ == 0) {
    return make_error(StatusCode::kDataLoss, "{} is empty", path);  // LMDB would initialize it.
  }
  RETURN_IF_ERROR(database.probe_in_child_process());
  RETURN_IF_ERROR(database.open_environment());
  database.transaction_id_ = database.read_transaction_id();
  return database;
}

Status LmdbDatabase::rename_file(const std::string& path) {
  if (::rename(path_.c_str(), path.c_str()) != 0) {
    return make_errno_error("cannot create " + path);
  }
  path_ = path;
  ASSIGN_OR_RETURN(entry_, DirectoryEntry::open(path));
  return sync_parent_directory(path);
}

// It opens the descriptor's file, because `path_` may name another one by now.
Status LmdbDatabase::open_environment() {
  MDB_env* environment = nullptr;
  RETURN_IF_ERROR(check_result(mdb_env_create(&environment), "open"));
  environment_.reset(environment);
  RETURN_IF_ERROR(check_result(mdb_env_set_mapsize(environment, map_bytes), "map"));
  const std::string descriptor_path = fmt::format("/proc/self/fd/{}", file_.get());
  RETURN_IF_ERROR(check_result(
      mdb_env_open(environment, descriptor_path.c_str(), MDB_NOSUBDIR | MDB_NOLOCK, 0600), "open"));
  // A killed process may have left its last commit only in the page cache.
  RETURN_IF_ERROR(check_result(mdb_env_sync(environment, /*force=*/1), "sync"));

  ASSIGN_OR_RETURN(Transaction transaction, begin_transaction());
  RETURN_IF_ERROR(check_result(mdb_dbi_open(transaction.get(), nullptr, 0, &table_), "open"));
  return check_result(mdb_txn_commit(transaction.release()), "open");
}

// LMDB trusts its pages, so a truncated or corrupt file ends its reader with a signal. The child
// only has to survive: this process finds any other error by itself.
Status LmdbDatabase::probe_in_child_process() {
  const pid_t child = ::fork();
  if (child < 0) {
    return make_errno_error("cannot start a process to verify " + path_);
  }
  if (child == 0) {
    ::prctl(PR_SET_DUMPABLE, 0);
    for (const int signal_number : {SIGSEGV, SIGBUS, SIGABRT, SIGFPE}) {
      std::signal(signal_number, SIG_DFL);
    }
    if (open_environment().ok()) {
      visit_records([](Bytes /*key*/, Bytes /*value*/) { return Status(); }).IgnoreError();
    }
    ::_exit(0);
  }
  int wait_status = 0;
  TEMP_FAILURE_RETRY(::waitpid(child, &wait_status, 0));
  if (WIFSIGNALED(wait_status)) {
    return make_error(StatusCode::kDataLoss,
                      "{} is truncated or corrupt: reading it raised signal {}", path_,
                      WTERMSIG(wait_status));
  }
  return {};
}

Status LmdbDatabase::visit_records(absl::FunctionRef<Status(Bytes, Bytes)> visitor) const {
  ASSIGN_OR_RETURN(const Transaction transaction, begin_transaction());
  MDB_cursor* cursor = nullptr;  // A write transaction frees its cursors.
  RETURN_IF_ERROR(check_result(mdb_cursor_open(transaction.get(), table_, &cursor), "read"));
  MDB_val key{};
  MDB_val record{};
  int result = 0;
  size_t record_count = 0;
  std::string_view previous_key;
  while ((result = mdb_cursor_get(cursor, &key, &record, MDB_NEXT)) == 0) {
    Bytes value = view_value(record);
    const auto checksum = take_struct<uint32_t>(value);
    if (checksum != compute_record_checksum(view_value(key), value)) {
      return make_error(StatusCode::kDataLoss, "{} has a record with a wrong checksum", path_);
    }
    if (view_text(view_value(key)) <= previous_key) {
      return make_error(StatusCode::kDataLoss, "{} is corrupt: its keys are out of order", path_);
    }
    previous_key = view_text(view_value(key));
    ++record_count;
    RETURN_IF_ERROR(visitor(view_value(key), value));
  }
  RETURN_IF_ERROR(check_result(result == MDB_NOTFOUND ? 0 : result, "read"));
  // A damaged page can hide records. The meta page has a count of its own.
  MDB_stat statistics{};
  mdb_env_stat(environment_.get(), &statistics);
  if (record_count != statistics.ms_entries) {
    return make_error(StatusCode::kDataLoss,
                      "{} is corrupt: it has {} readable records, expected {}", path_, record_count,
                      statistics.ms_entries);
  }
  return {};
}

Status LmdbDatabase::commit_mutations(const std::vector<Mutation>& mutations,
                                      const Mutation* expected_record) {
  if (Status status = run_transaction(mutations, expected_record); !status.ok()) {
    environment_.reset();  // After a failed write of a meta page, LMDB refuses all transactions.
    return status;
  }
  transaction_id_ = read_transaction_id();
  file_bytes_ = get_store_file_bytes(file_);
  reserve_space();
  return {};
}

Status LmdbDatabase::erase_old_values(const std::vector<Mutation>& last_mutations) {
  environment_.reset();  // LMDB reuses its page buffers without clearing them.
  RETURN_IF_ERROR(commit_mutations(last_mutations));
  ASSIGN_OR_RETURN(const std::vector<size_t> page_numbers, list_free_pages());
  MDB_stat statistics{};
  mdb_env_stat(environment_.get(), &statistics);
  const std::string zeros(statistics.ms_psize, '\0');
  for (const size_t page_number : page_numbers) {
    const uint64_t offset = page_number * zeros.size();
    if (offset < file_bytes_ && ::pwrite(file_.get(), zeros.data(), zeros.size(),
                                         static_cast<off_t>(offset)) != std::ssize(zeros)) {
      return make_errno_error("cannot erase a free page of " + path_);
    }
  }
  return check_result(mdb_env_sync(environment_.get(), /*force=*/1), "sync");
}

// Table 0 is the free list, which only a read-only transaction may open. Each of its values is a
// count followed by that many page numbers.
StatusOr<std::vector<size_t>> LmdbDatabase::list_free_pages() const {
  MDB_txn* reader = nullptr;
  RETURN_IF_ERROR(
      check_result(mdb_txn_begin(environment_.get(), nullptr, MDB_RDONLY, &reader), "read"));
  const Transaction transaction(reader, mdb_txn_abort);
  MDB_cursor* cursor = nullptr;
  RETURN_IF_ERROR(check_result(mdb_cursor_open(reader, 0, &cursor), "read the free list of"));
  std::vector<size_t> page_numbers;
  for (MDB_val key{}, record{}; mdb_cursor_get(cursor, &key, &record, MDB_NEXT) == 0;) {
    Bytes value = view_value(record);
    for (size_t count = take_struct<size_t>(value).value_or(0);
         count > 0 && value.size() >= sizeof(size_t); --count) {
      page_numbers.push_back(*take_struct<size_t>(value));
    }
  }
  mdb_cursor_close(cursor);
  return page_numbers;
}

Status LmdbDatabase::run_transaction(const std::vector<Mutation>& mutations,
                                     const Mutation* expected_record) {
  RETURN_IF_ERROR(check_not_overwritten());
  if (!environment_) {
    RETURN_IF_ERROR(open_environment());
    RETURN_IF_ERROR(check_not_overwritten());
  }
  ASSIGN_OR_RETURN(Transaction transaction, begin_transaction());
  if (expected_record != nullptr) {
    MDB_val key{expected_record->key.size(), const_cast<char*>(expected_record->key.data())};
    MDB_val record{};
    if (mdb_get(transaction.get(), table_, &key, &record) != 0 ||
        !view_text(view_value(record)).ends_with(*expected_record->value)) {
      return make_error(StatusCode::kDataLoss,
                        "{} was overwritten with another store while it was in use", path_);
    }
  }
  for (const Mutation& mutation : mutations) {
    RETURN_IF_ERROR(apply_mutation(transaction.get(), mutation));
  }
  return check_result(mdb_txn_commit(transaction.release()), "commit to");
}

// The size comes first, because reading a truncated mapping raises SIGBUS.
Status LmdbDatabase::check_not_overwritten() const {
  if (entry_.is_replaced()) {
    return make_error(StatusCode::kDataLoss, "{} was removed or replaced while it was in use",
                      path_);
  }
  if (get_store_file_bytes(file_) < file_bytes_ ||
      (environment_ && read_transaction_id() < transaction_id_)) {
    return make_error(StatusCode::kDataLoss,
                      "{} was truncated or overwritten with an old copy while it was in use",
                      path_);
  }
  return {};
}

uint64_t LmdbDatabase::read_transaction_id() const {
  MDB_envinfo information{};
  mdb_env_info(environment_.get(), &information);
  return information.me_last_txnid;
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
