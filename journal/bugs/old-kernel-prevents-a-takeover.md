# Before Linux 6.9, a new mount does not take over the open files of a killed one

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that compared the documents' promises
- Test: `tests/regressions/test_old_kernel_prevents_a_takeover.py`
- Known issue: Before Linux 6.9, killing a mount fails its open files with "Transport endpoint is not connected", although the manual says that the next process takes them over. Reconnect, or use a newer kernel.

## Symptom

The deployment page of 0.3.0 promises the takeover without a condition, and its reading guide only for Linux 6.9. The deployment page was then narrowed to match, with the argument that no FUSE server could do it earlier. A review found that it is only costly, so both pages make the promise.

No older kernel was run: the test machine has Linux 7.3. The test removes `FUSE_HAS_RESEND` from the capabilities that the killed process recorded, and the read then fails with `ENOTCONN`. It does not show that such a kernel also gets no supervisor; that is from the code.

## Cause

A request that the killed process had read stays unanswered, and its caller would block forever. The successor asks the kernel to send those again (`FUSE_NOTIFY_RESEND`), which Linux 6.9 added. Without it, `can_resume` (crates/mount/src/session.rs) disables the takeover.

## Fix

Not attempted. The kernel accepts a reply from any holder of the descriptor, so a successor could answer those requests if it knew them. Each FUSE thread would have to read `/dev/fuse` directly into memory that the supervisor keeps, because a kill between a read and a copy would lose the request.
fuser owns those buffers and its dispatch loop, so this needs a fork of it, or a supervisor that relays every request at the cost of two more process switches. Either is a redesign of the read path, and could not be tested here on a kernel that needs it.

## Cost

None.
