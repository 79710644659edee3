#pragma once

#include "fuzz/shard_fixture.h"

namespace dyad::fuzz {

// Gives the fixture a journal pool, and spreads `records` over segments of both halves. A mutation
// may precede a checksum, which is then valid, or follow it.
void write_journal_pool(Input& input, ShardFixture& fixture, std::span<const Record> records);

}  // namespace dyad::fuzz
