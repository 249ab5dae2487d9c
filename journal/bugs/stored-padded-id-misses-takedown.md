# stored-padded-id-misses-takedown

Status: fixed
Rank: 2

An item that 0.4.0 had stored under a padded `char(n)` id from Debezium was hidden only by a takedown with the padding, and nothing said so.

## Who found it, and how it showed

A model that worked on the connectors, before 0.5.0 was released.

## The cause

Ids are compared byte for byte, and those that 0.4.0 stored must keep working.

## The fix

`StoredPaddedIds` scans staging once. While it holds a padded id, the source has a gap that replies name. While an id is taken down in one spelling and served in the other, a second gap closes searches.
No reload ends either by itself, since it may pad the ids again. They end when a scan finds nothing, or with `padded_ids: true`.

| Option that was not built | Trouble |
|---|---|
| Rename the stored ids | No event says that the spaces are padding, and writers that pad, as 0.4.0 required, would miss from then on |
| Share the PostgreSQL connector's logic | `IdSpelling` renames nothing either. It compares two records of case folding, and leaves the rest to a snapshot and its sweep, which this uses too |
| Close searches for any padded id | 0.4.0 refuses `padded_ids`, so it cannot be set beforehand, and each such upgrade would be an outage |

## The test

`StoredPaddedIdTest`. A folder that 0.4.0 had written was also upgraded by hand.

## The cost

A takedown without the padding closes searches only at the next scan. Until then its item is served, and replies name the source. Before the first scan has met a padded id, they do not.
