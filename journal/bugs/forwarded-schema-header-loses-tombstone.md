# forwarded-schema-header-loses-tombstone

Status: open
Rank: 2

A tombstone with forwarded schema headers deletes nothing.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. This is its report. No fix has been tried, and its case is in `testbed/open-bugs`.

**Rank 2.** Nearest: `forwarded-schema-header-loses-json-takedown`, whose fix is incomplete.

**Promise.** docs/kafka.md: an owner's tombstone deletes its item.

**Trigger.** A source without a registry. A job passes on `__key_schema_id` with a JSON event, which now applies, and then with that key's tombstone.

**Expected.** Deleted. **Got.** Served with no mark. A dead letter says `its key is missing or is not text`.

**Runs.** 2 of 2; right without the headers.

**Cause** (read). `Framing.translated` takes the header off a key only if `isJson`, which needs a value.

**A fix to try.** Ignore these headers without a registry. With one, fall back on a tombstone's bare key if it is text and does not fit the schema.
