# keys-now-follows-the-gateways-clock

Status: fixed
Rank: 2

In a key's filter, `now` was each gateway's own clock. A gateway that ran ahead showed embargoed items, and the next one hid them again.

## Who found it, and how it showed

One model found it by reading, and another reproduced it, before 0.5.0 was released. With one of three clocks an hour ahead, a key bound to `lte: now` found an item that was due in half an hour.

## The fix

The gateway reads the cut's time once for each request of such a key. The first such read starts the cluster's clock, as `serve` does.
Such a request costs one more shared read of the cut, and the control leader looks for a start four times a second. Neither was timed.

A search's own `now` still goes by its gateway. The cut's time is up to a quarter of a second old, so a search with `wait_for` and `lte: now` would miss a write that was stamped just before.
Such a filter also guards nothing, since its caller may name any time. Its results can differ between gateways by as much as their clocks do.

## The test

`KeysTimeTest`, which failed before.
