# Paused clients

## Problem

A download that paused for 20 s was reset. Every socket had a `TCP_USER_TIMEOUT` of 15 s to find dead peers, and Linux applies it
also to a live peer that advertises a zero window.

## Options

| Option | Outcome |
| --- | --- |
| A longer `TCP_USER_TIMEOUT` | Not built. It also replaces keepalive's probe count, so the idle connection of a dead host would last as long |
| None on any port | Not built. Inside the cluster, a peer that reads nothing for 15 s should count as failed |
| None on the HTTP and Flight ports, with two keepalive probes | Chosen |

By these settings, an idle connection of a dead client ends after 25 s instead of about 20. With data in flight it lasts until the
kernel's retransmission limit, about 15 minutes, or HTTP/2's ping timeout, 11 minutes. Those times were not measured.
