# Times without a zone

## The problem

A time without a zone was read as UTC. On a server in Los Angeles, an item that was embargoed for three more hours was served, and `sources check` passed.

## Where the setting lives

| Option | Verdict |
|---|---|
| On each source | HTTP and imports have no source, and two writers of one field could disagree |
| Under `serve` | Other timestamp fields have the same fault, only without a leak |
| On the field | Chosen. Every path already hands its text and the field to one reader |

Debezium needed more, since it writes a time without a zone as a count since 1970, or with a `Z`. Only the schema's name tells it from a true moment. Without a schema nothing does, so that is refused unless the zone is UTC.

## When a zone is demanded

| Option | Verdict |
|---|---|
| Refuse every new configuration with a bound that has no zone | Needs no state, but breaks the many whose times all have offsets |
| Refuse each time without a zone, from `upgrade finish` on | Would hide the items of a source that is in force, at their next edit |
| Refuse each such time, but only for a bound that was first named at level 5 | Chosen. The stored configuration lists those bounds |

Only the last was built. An older bound goes on in UTC, and `status` asks if a connector fills it. It does not ask for a group that is written over HTTP, since that would make nearly every upgraded cluster with `serve` unhealthy.
Imports always ask. PostgreSQL's catalog is asked at `config apply`, because a refusal is better than a table of hidden items.

## When clocks change

Java moves a skipped time forward by the length of the gap, so an expiry at 02:30 would come half an hour after the clock had passed it. The moment of the change is exact for both bounds.
For a time that occurs twice, the later moment starts the serving, and the earlier ends it. A seeded test checks both against the local clock, in four zones.

## What is left

A change of zone does not move stored values, and a resend would then conflict. So it is refused unless no stored value can rest on the old zone, or the table is read again.
A field that held times before `serve` named it may still have some that were taken for UTC. Nothing shows that. A backup does not say which bounds were noted, so a restore notes none itself. But a cluster that was started with the backup's `groups.yaml` has already noted them all, and refuses their times without a zone.
