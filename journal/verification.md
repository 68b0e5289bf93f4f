# Verifying every snapshot and every copy

**Problem.** An hour of retention is 360 snapshots. Checking each by itself would scan the index 360 times, and read every shared
page 360 times on each replica. At 8.4 million pages one scan takes seconds and one pass over the pages takes hours.

**Digests.** A digest is a sum over (key, checksum), and a page version is visible in a contiguous range of the retained snapshots.
So one scan adds each version's hash at the start of its range and subtracts it at the end, and a prefix sum gives every digest.

**Copies.** Fetching each copy would move three times the database over the network. The existing `CheckPages` request compared a
record only with its own XXH3, which says nothing about the checksum that derives from Raft. `VerifyPages` sends the references, and
the node decompresses and hashes its copy. 8.4 million pages of 16 bytes on three nodes took 28 s on a loaded machine.

**Races.** Pins keep the pages, but nothing pins a layer, so findings about one that compaction has replaced are discarded. The third
copy of a page may follow its seal, so missing copies are checked again for up to 5 s in all. A damaged copy is never checked again:
the read that finds it starts the repair, and a retry would hide a failing disk from the operator.

**Bytes that a pin holds** use the same ranges. `status` is polled, so that scan reads only the layers with changes after the oldest
pin and looks up the replaced versions in the rest. With the usual pins, a mount's floor, that is the newest layer or nothing.
