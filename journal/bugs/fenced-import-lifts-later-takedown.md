# fenced-import-lifts-later-takedown

Status: open
Rank: 2

A complete import does not bring back a pardon that a gap of Debezium's has lost, so the item stays hidden until a snapshot.

The report below is of an earlier form, in which the import lifted a takedown that had been repeated after its fence. That is mended by letting it lift none, which leaves this.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code. This is its report. Its case is in `testbed/open-bugs`.

It was a regression of commit f84d2de1, of rank 1.

- **Promise.** GP5, B1; docs/gaps.md: "Later writes are kept".
- **Trigger.** Real PostgreSQL and Debezium. A snapshot's row says `removed`. Retention loses its pardon. Fence and export; the row is taken down again; import. The control takes it down after the import.
- **Expected and got.** Hidden. It is served, unmarked, in a healthy cluster. A later pardon is lost likewise. Rows that came by the stream are right.
- **Runs.** 2 of 2; 0 of 1 in the control; 0 of 1 on 0.5.0 (`RELEASE=old`).
- **Cause (likely).** A change equal to a snapshot's row does not move `Cell.attestedAt`, so `Corrections.replacesAnything` lets `UnorderedRows.overruling` replace it.
- **A fix to try.** Let a new change of the log attest the cell, also if it is equal.
