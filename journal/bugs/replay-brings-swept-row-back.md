# replay-brings-swept-row-back

Status: fixed
Rank: 2

After `import --complete`, replaying an earlier Kafka dead letter brought back a row that the import lacked.

## Who found it, and how it showed

A model that worked on the connectors, before 0.5.0 was released.

## The cause

A letter that names no item has no cell for the sweep to withdraw.

## The fix

The group remembers when its last complete import began. An earlier letter's value is overtaken if its cell has no row and no debt, unless it is a takedown.

## The test

`KafkaDoubtsTest.letterFromBeforeACompleteImportBringsNoRowBack`

## The cost

It compares two nodes' clocks, as the end of a gap does. See [what is left](replay-after-complete-import.md).
