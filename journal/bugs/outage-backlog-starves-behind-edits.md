# outage-backlog-starves-behind-edits

Status: fixed
Rank: 3

After a deriver has answered 500 to everything for a while, the debts of that time are paid slowly as long as ordinary edits go on.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, on real processes. Of 5,000 debts, 1,480 were not asked about in 40 s. 0.3.0 pays all in 5 s.

## The cause

The fix of [bad-ids-hold-up-lookups](bad-ids-hold-up-lookups.md) halves every refused batch, and marks the single ids at the end. While any first try waited, marked ids got one request in 16, and the halves of retries none. The halves also stayed as small as the outage had made them.

The case at first did not repeat, probably because its service always took 0.3 s: the four open requests ended together, and three of them found no edit waiting. With 0.2 to 0.4 s, 3,401 of 5,000 debts were paid in 40 s.

## The fix

In `Questions`, marked ids and halves get every other request while the server takes them. After six taken requests in a row, ever more halves go together. A refusal halves the marked ids' batch, and no longer sets it back to one. The case with the varying delay now pays all in 7 s.

Giving turns to the marked ids alone was tried first, and paid 3,799 in 40 s: the halves still waited.

## The test

`EndpointTest.backlogThatTheServerTakesIsNotStarvedByNewQuestions` and `QuestionsTest.halvesOfAnOutageAreJoinedAgainBesideNewQuestions`

## The cost

While a backlog is paid, new questions that can be batched get only half of the requests. A server that refuses all large batches gets up to a quarter more requests.
