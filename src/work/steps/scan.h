// Streams the base past queries that every reader keeps.
//
// A task reads some chunks, and adds their best rows to its worker's RunningAnswers. Those stand for the
// products of all its tasks, so they are made again only for the chunks of a worker that is lost. Each block
// then asks a few readers, and more in each round, for the rows that beat its floors. It writes its result
// once the readers that have answered have met every chunk. Rows that do not fit come by way of the store:
// see join/deposits.h.
#pragma once

#include "work/steps/family.h"

namespace nearjoin {

// A worker takes each block in turn, before its first chunk.
std::vector<Need> NeedsOfKeptBlock(const Needs& needs, const Plan& plan, uint32_t block);
void KeepBlock(const Work& work, uint32_t block, const std::vector<Batch>& inputs);

}  // namespace nearjoin
