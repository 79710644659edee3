// Opens the media of an array that can do without some. Each medium gets a thread, which is
// abandoned if it hangs.
#pragma once

#include "enclosure/server/drive_file.h"

namespace dyad::enclosure {

// Returns the identity that most media have, for a start without the store. It takes no lock.
std::optional<MediaIdentity> find_media_identity(const MediaSpec& spec);

// Returns drive_count drives, of which those that fail or are late are absent. `use` is the
// store's, if that is readable. It fails only if all are absent.
StatusOr<std::vector<std::unique_ptr<DriveFile>>> open_available_drives(
    const MediaSpec& spec, const MediaIdentity& identity, const std::optional<DriveUse>& use);

}  // namespace dyad::enclosure
