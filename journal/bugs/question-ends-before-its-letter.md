# question-ends-before-its-letter

Status: fixed
Rank: 3

A Kafka source's question could lose its gap for half a second, and for good if the source was removed just then.

## Who found it, and how it showed

`KafkaDoubtsTest` failed once in a full run on crowded cores: the removed source had no gap. No release had this.

## The cause

`Gaps.report` opens the gap and then stores the letter. `Gaps.watch` ends a gap that has no letter, and could look between the two.

## The fix

The watch leaves out its turn while a report is under way.

## The test

`KafkaDoubtsTest.questionWhoseLetterIsOnItsWayIsNotTakenForAnswered` forces that order, and failed without the fix.

## The cost

None.
