# A paused HTTP/2 download ends after 11 minutes

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the documented limits
- Test: `crates/rpc/tests/http.rs`

## Symptom

curl was stopped with SIGSTOP for 700 s while it read `/v1/files`. With HTTP/2 it exited with 18 after 6 MB of 103. With HTTP/1.1 it got the whole file.

## Cause

The server pings an idle HTTP/2 connection after 60 s, and closed it if no answer came within 10 minutes. A suspended process answers none.

## Fix

The answer may take 24 hours, like the next request. TCP still detects a host that is gone. The test suspends a client for 23 hours of Tokio's paused clock.

## Cost

A suspended client keeps its connection for up to 24 hours, as over HTTP/1.1.
