# hot-items-starve-other-lookups

Status: fixed
Rank: 2

Fifty hot items took the primary's whole budget.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. Other items waited up to 30.6 s. They now take 0.2 s.

## The cause

Each version had a question of its own among the first tries, and plain retries never got a turn.

## The fix

An id takes one turn for all its waiting questions, also in derivations. Hot items have a line behind the new debts, and retries get some of every line's turns.

## The test

`QuestionsTest.anIdTakesOneTurnHoweverManyQuestionsWaitAboutIt`, which fails without the joining, and `hotItemsLeaveTurnsToRetriesAndToBulkWork`.

## The cost

While retries wait, new questions lose one request in 16.
