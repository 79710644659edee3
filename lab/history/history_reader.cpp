#include "lab/history/history_reader.h"

#include <fstream>

#include "common/base/checksum.h"
#include "common/base/file.h"
#include "lab/history/history_format.h"

namespace dyad::history {
namespace {

class HistoryFile final : public HistorySource {
 public:
  explicit HistoryFile(std::string path) : path_(std::move(path)) {}

  // Finds the complete blocks, and reads the header.
  Status index_blocks() {
    std::ifstream file(path_, std::ios::binary | std::ios::ate);
    if (!file) {
      return make_errno_error("cannot open " + path_);
    }
    const std::streamoff file_bytes = file.tellg();
    std::string magic(history_magic.size(), '\0');
    if (!file.seekg(0).read(magic.data(), std::ssize(magic)) || magic != history_magic) {
      return make_input_error(
          "{} is not a history{}", path_,
          magic.starts_with(history_magic_prefix) ? " of format version 1" : "");
    }
    for (BlockHeader block; file.read(reinterpret_cast<char*>(&block), sizeof(block));) {
      if (block.header_checksum != block.compute_header_checksum() ||
          block.body_bytes > max_block_bytes || !is_next_block(block)) {
        return make_corruption_error(blocks_.size());
      }
      if (file.seekg(block.body_bytes, std::ios::cur).tellg() <= file_bytes) {
        blocks_.push_back(block);
      }
    }
    if (blocks_.empty()) {
      return make_corruption_error(0);
    }
    return read_blocks(1, [this](size_t, std::string_view body) {
      auto header = decode_header(body);
      header_ = header.value_or(HistoryHeader());
      return header.has_value();
    });
  }

  const std::string& get_name() const override { return path_; }
  const HistoryHeader& get_header() const override { return header_; }
  TimePoint get_watermark() const override {
    return TimePoint(Duration(blocks_.back().watermark_ns));
  }

  Status read_operations(OperationVisitor visitor) const override {
    return read_blocks(blocks_.size(), [&](size_t index, std::string_view body) {
      return index == 0 || decode_operations(body, header_, visitor);
    });
  }

 private:
  Status read_blocks(size_t block_count,
                     absl::FunctionRef<bool(size_t, std::string_view)> decode) const {
    std::ifstream file(path_, std::ios::binary);
    file.seekg(history_magic.size());
    std::string body;
    for (size_t index = 0; index < block_count; ++index) {
      const BlockHeader& block = blocks_[index];
      body.resize(block.body_bytes);
      file.ignore(sizeof(block));
      if ((!body.empty() && !file.read(body.data(), block.body_bytes)) ||
          compute_crc32c(view_bytes(body)) != block.body_checksum || !decode(index, body)) {
        return make_corruption_error(index);
      }
    }
    return {};
  }

  bool is_next_block(const BlockHeader& block) const {
    return block.block_index == blocks_.size() ||
           (block.block_index == 0 && blocks_.back().block_index == 0);
  }

  Status make_corruption_error(size_t block_index) const {
    return make_error(StatusCode::kDataLoss, "{}: block {} of the history is corrupt", path_,
                      block_index);
  }

  std::string path_;
  std::vector<BlockHeader> blocks_;
  HistoryHeader header_;
};

}  // namespace

StatusOr<HistoryFiles> HistoryFiles::open(const std::vector<std::string>& paths) {
  HistoryFiles files;
  for (const std::string& path : paths) {
    auto file = std::make_unique<HistoryFile>(path);
    RETURN_IF_ERROR(file->index_blocks());
    files.sources_.push_back(file.get());
    files.files_.push_back(std::move(file));
  }
  return files;
}

}  // namespace dyad::history
