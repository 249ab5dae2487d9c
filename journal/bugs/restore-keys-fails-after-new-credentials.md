# restore-keys-fails-after-new-credentials

Status: open
Rank: 3

`restore --keys` fails with "this is the last admin key" once the credentials have been replaced.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. This is its report. No fix has been tried, and its case is in `testbed/open-bugs`.

**Rank 3** (a false failure). Nearest kind: 7.

**The promise.** A5. docs/security.md: after a leak, "make new credentials in a new folder and restart the whole cluster with them".

**The trigger.** The first admin key was revoked in favour of `ops`. The credentials are replaced, and their new first key revokes `ops`. A backup of that is restored with `--keys`.

**Expected and got.** Exit 0 and the report. It exits 2 with "this is the last admin key; create another one first", also when run again. The restore is in fact whole and open, and the groups to send again are never named.

**Runs.** 2 of 2. 0 of 1 without the first revocation.

**The cause** (read). `Keys.restore` refuses any revocation while no *stored* admin key exists. It does not ask whether the revoked digest is this cluster's first key.

**A fix to try.** Refuse only if it is.
