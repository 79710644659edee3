#include "enclosure/server/media_survey.h"

#include <algorithm>
#include <condition_variable>
#include <functional>
#include <thread>

#include "enclosure/server/block_devices.h"

namespace dyad::enclosure {
namespace {

// Once most media have answered, the others get this long after the last answer. A late one returns
// by itself, but a start without the store needs nearly all.
constexpr Duration late_medium_timeout = 250ms;
constexpr Duration late_medium_timeout_without_store = 2s;
// It exceeds the wait for a medium's lock.
constexpr Duration survey_timeout = 15s;

// Returns the result of each medium that has answered. It does not wait for `ignored_media`.
template <typename Result>
std::vector<std::optional<Result>> survey_media(const MediaSpec& spec, DriveMask ignored_media,
                                                Duration late_timeout,
                                                const std::function<Result(uint32_t)>& inspect) {
  struct Survey {
    std::mutex mutex;
    std::condition_variable has_new_result;
    std::vector<std::optional<Result>> results;
    DriveMask pending_media;
  };
  const auto survey = std::make_shared<Survey>();
  std::unique_lock lock(survey->mutex);
  survey->results.resize(spec.count_media());
  for (uint32_t index = 0; index < spec.count_media(); ++index) {
    survey->pending_media[index] = !ignored_media[index];
    std::thread([survey, index, inspect] {
      Result result = inspect(index);
      const std::lock_guard thread_lock(survey->mutex);
      if (index < survey->results.size()) {
        survey->results[index] = std::move(result);
      }
      survey->pending_media.reset(index);
      survey->has_new_result.notify_one();
    }).detach();
  }
  const size_t awaited_count = survey->pending_media.count();
  while (survey->pending_media.any()) {
    const DriveMask pending_media = survey->pending_media;
    const Duration timeout =
        2 * pending_media.count() < awaited_count ? late_timeout : survey_timeout;
    if (!survey->has_new_result.wait_for(lock, timeout,
                                         [&] { return survey->pending_media != pending_media; })) {
      break;
    }
  }
  return std::exchange(survey->results, {});
}

struct OpenedMedium {
  std::shared_ptr<Medium> medium;  // Null unless one of its drives is open.
  std::map<uint32_t, StatusOr<std::unique_ptr<DriveFile>>> drives;
};

StatusOr<std::unique_ptr<DriveFile>> open_drive_and_copy(
    const StatusOr<std::shared_ptr<Medium>>& medium, const MediaGeometry& geometry,
    const MediaIdentity& identity, uint32_t drive_index) {
  RETURN_IF_ERROR(medium.status());
  ASSIGN_OR_RETURN(auto drive, DriveFile::open(*medium, geometry.get_start_offset(drive_index),
                                               identity, drive_index));
  RETURN_IF_ERROR(drive->load_copy(geometry));
  return drive;
}

OpenedMedium open_medium_drives(const MediaSpec& spec, const MediaIdentity& identity,
                                uint32_t medium_index) {
  const MediaGeometry geometry = get_media_geometry(spec, identity);
  const auto medium =
      Medium::open(spec.get_medium_path(medium_index), !spec.devices.empty(),
                   {.label_offset = geometry.get_start_offset(0) + identity.drive_bytes});
  OpenedMedium result;
  for (const uint32_t drive_index : spec.list_drives(medium_index)) {
    auto drive = open_drive_and_copy(medium, geometry, identity, drive_index);
    result.medium = drive.ok() ? *medium : result.medium;
    result.drives.emplace(drive_index, std::move(drive));
  }
  return result;
}

DriveMask select_unused_media(const MediaSpec& spec, const std::optional<DriveUse>& use) {
  return select_drives([&](uint32_t medium_index) {
    return use && std::ranges::all_of(spec.list_drives(medium_index),
                                      [&](uint32_t index) { return use->unused_drives[index]; });
  });
}

}  // namespace

std::optional<MediaIdentity> find_media_identity(const MediaSpec& spec) {
  std::map<std::pair<uint64_t, uint64_t>, uint32_t> medium_counts;
  for (const auto& identity : survey_media<std::optional<MediaIdentity>>(
           spec, {}, late_medium_timeout, [spec](uint32_t index) {
             const std::string path = spec.get_medium_path(index);
             return spec.devices.empty() ? DriveFile::find_identity(path, spec.drive_bytes)
                                         : find_device_identity(path);
           })) {
    if (identity && *identity &&
        2 * ++medium_counts[{(*identity)->enclosure_id, (*identity)->drive_bytes}] >
            spec.count_media()) {
      return *identity;
    }
  }
  return std::nullopt;
}

StatusOr<std::vector<std::unique_ptr<DriveFile>>> open_available_drives(
    const MediaSpec& spec, const MediaIdentity& identity, const std::optional<DriveUse>& use) {
  std::vector<OpenedMedium> media;
  for (auto& result :
       survey_media<OpenedMedium>(spec, select_unused_media(spec, use),
                                  use ? late_medium_timeout : late_medium_timeout_without_store,
                                  [spec, identity](uint32_t index) {
                                    return open_medium_drives(spec, identity, index);
                                  })) {
    const auto medium_index = static_cast<uint32_t>(media.size());
    OpenedMedium& opened = media.emplace_back(std::move(result).value_or(OpenedMedium()));
    for (const uint32_t drive_index : spec.list_drives(medium_index)) {
      opened.drives.try_emplace(drive_index,
                                make_error(StatusCode::kUnavailable, "{} does not respond",
                                           spec.get_medium_path(medium_index)));
    }
  }
  const auto sibling = std::ranges::max_element(media, {}, [](const OpenedMedium& opened) {
    return opened.medium ? opened.medium->block_bytes : 0;
  });
  if (!sibling->medium) {
    return media.front().drives.at(0).status();
  }
  std::vector<std::unique_ptr<DriveFile>> files(drive_count);
  for (uint32_t medium_index = 0; OpenedMedium & opened : media) {
    if (!opened.medium) {
      ASSIGN_OR_RETURN(opened.medium,
                       Medium::make_closed(spec.get_medium_path(medium_index), *sibling->medium));
    }
    ++medium_index;
    for (auto& [index, drive] : opened.drives) {
      files[index] = drive.ok() ? *std::move(drive)
                                : DriveFile::make_absent(
                                      opened.medium,
                                      get_media_geometry(spec, identity).get_start_offset(index),
                                      identity, index, drive.status());
    }
  }
  return files;
}

}  // namespace dyad::enclosure
