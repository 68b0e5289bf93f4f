# A proxy that retries applies an HTTP write without a key twice

- Id: writes-38
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_proxy_repeats_http_write.py`
- Known issue: A proxy that is configured to repeat POST requests and adds no header such as `X-Forwarded-For`, as HAProxy with `retry-on empty-response` and without `option forwardfor`, can apply an HTTP write without an `idempotency-key` twice if a gateway dies before its reply. Add that header in the proxy, or turn those retries off.

## Symptom

The standby forwards an UPDATE, and is killed after the commit. The client gets one acknowledgment, and the balance is 200 instead of 100.

## Cause

The proxy has seen no byte of a reply, so it repeats the request, as it would for any HTTP server.

## Fix

A write without a key [is refused](../repeated-writes.md) if a proxy has identified itself by a header. For any other proxy, no fix was found that keeps the HTTP interface. A repeated request has the same bytes as a new one, so only the proxy can be stopped, by a part of the reply that precedes the write.
Each prefix was tried with a mock server behind HAProxy 2.6.12, which closed its connection after the prefix. `retry-on empty-response` and `all-retryable-errors` gave the same results:

| Sent before the write | Result |
| --- | --- |
| Nothing, or the bytes `HTTP/1.1 ` | The request is repeated |
| `102 Processing` | Python's `http.client` takes it for the final reply |
| `100 Continue`, not requested | The proxy connected again but sent no request, and answered 500 |

The last one was not adopted. It seems to rely on an accident in HAProxy, hyper has no API to send it, and every HTTP client would get it: Node's `fetch` is believed to fail on it, which was not tried.
Final headers before the write would turn every failed write into status 200, so that clients that check only the status would take it for a success. Refusing writes without a key would break every `curl` example, and so would a redirect to an address with a new key.

The gateway cannot recognize the repetition either. Compare two runs in which it commits a request and hands the whole reply to its kernel.
In one, the host fails before the bytes leave, and the proxy repeats the request. In the other, the reply arrives just before the host fails, and the client sends the same `UPDATE` again on purpose.
The next gateway has the same log and gets the same bytes in both, so it must treat both alike. Applying the request is wrong in the first, and answering it as a duplicate loses a write in the second.

Refusing it is safe, but the gateway does not learn of every lost reply: a connection may break after its last write has returned. It would have to refuse each write without a key that equals a recent one,
such as a second increment of a counter, or a second equal row. So every fix removes something that the manual promises: equal writes, writes without a key, or a failure's status code.

## Cost

Not measured.
