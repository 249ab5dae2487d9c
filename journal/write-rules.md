# Withdrawals, new items under old ids, and corrections

## The problem

Release 0.2.0 had one version for each group and one kind of delete, and both were final. Trials showed what that costs:

- A router's 404 page, a failover and a half-loaded table each deleted live items for good, because an inferred
  delete made a tombstone. A row deleted and inserted again was never served.
- A corrected nightly file lost to the bad one, one digit too many froze a group for ever, and a new
  field could not be filled until each row next changed.
- A writer whose seqs began again was told `duplicate`, and its writes were dropped.

## One mechanism: a served version beside the source's

All the value cases need the same thing: change a value without a higher source version, while no read goes back.

| Option | Why not |
|---|---|
| A leading epoch | Versions compare part by part, so `[1, 20270107]` is *below* `202701070`. Every stored version and every client would have to change |
| Pack both into one version: the wrong one padded to four parts, a count, then the right one | Eleven parts where a link joins two, and every comparison must unpack it |
| Replace the value at the same version | A cache or feed consumer that keeps the higher version would never see the change |
| **Keep the source's version as a mark when it differs** | Chosen |

Writes compare `sourceVersion`, and reads see `version`, which gains a further part (`[5, 1]`). The same few lines
serve a filled field, a correction, the end of a withdrawal, a dropped dead letter, and a creation below a
tombstone that an operator overrules. The price is that code which compares with a source must use the right one of the two.

A withdrawal names the *served* version that it examined. Since its end raises that version, a late resend
cannot withdraw the item a second time. That is why an item found again with the same content still gets a new served version.

## Corrections must not let bulk beat a stream

The first draft replaced any bulk value at the named version. Counterexample: the stream writes 8, a file
writes 999 by mistake, and the correction at 7 is served although 8 was acknowledged. Worse, a stream's 9 that arrives while the
group is frozen is told `superseded` and forgotten. So a bulk cell now remembers the highest version that a stream has named,
even by losing, and a correction below it leaves the group owed. A losing write can therefore take a sequence, once for each
higher version. A correction also carries a fence. Without one, the resend of a first correction undoes a second at the same version.

For new fields, "any field that is absent may be filled" was simpler and wrong: with versions in whole seconds, an export
could put back a field that the stream had just cleared. A cell whose value lacks its last fields records how many the group had.

## Tombstones with cells

Search replicas and a split's child follow a row by its changed cells, and may never see the delete. So floors are ordinary cells
with no value, and a creation touches every group. Nothing downstream needed a new case, and a large hiding
value uses the usual storage. Writes refused as `deleted` do not raise a floor: a nightly file would
rewrite every tombstone, and a value meant for the new item that came just before its creation could never be sent again.

## Old log entries keep their rules

The new rules give a sequence to writes that took none before, such as a takedown on a tombstone. A whole cluster stops to upgrade, but one
replica may have stored an entry's effect while another replays it afterwards. Their sequences would then differ for good.
Entries are now format 3, and earlier ones are decided as they were (`Edition`).

## Seqs that start again

Each remembered seq has a 28-bit hash of its write, by names and not ids, so that it survives a restore. A mismatch is `invalid`.
Applying it was the other choice, and loses nothing at once. But a restarted writer's *identical* writes are dropped
either way, so it must hear of its mistake, and a resend that differs by accident would count twice. A stored window grows from
about one byte a seq to five.

## What the property tests found

Random changes of every kind, each sent twice, found two faults in the first version. A resent announcement on a bulk cell took
a second sequence. A live correction with the same content as a bulk row answered `duplicate` and left the cell marked as bulk, so a later
bulk correction could have replaced a stream's value.

Reading the overload paths found a third. Deletes may pass throttled lines, which is safe with a version, since a later delete
raises the tombstone. A delete with no version that passed its own item's creation left a tombstone below it, and the resent creation
brought the item back. Such a delete now keeps its place.

The simulator found a fourth (3 nodes, seed 12). An `add` was answered `deleted`, the id was used again, and a delayed copy of the
same request then counted for the new item. Only applied seqs were remembered, which was enough while a tombstone was the end. A
seq that meets a tombstone is now remembered too, and is `superseded` for a new item. Answering `deleted` again failed 3 of 60 seeds, since a living item has no tombstone to name.

Two more of that kind were found by reading. An `expect: null` that conflicted could match the next item, which has no version. A
conflict is now remembered if its expectation can still come true (null, or a version not reached yet), with the expected version
in its fingerprint, so a retry under the same seq with the version just learned is a new write. Remembering every conflict
would let that retry's own conflict overwrite the memory of the first. And a tombstone kept every value of a removed group, in case it
was a takedown, so a rollback showed them on the new item. Only the previous configuration can bring a group back, so it says which to keep.
