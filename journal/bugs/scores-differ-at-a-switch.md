# scores-differ-at-a-switch

Status: open
Rank: 2

Near the switch to a second index, two nodes gave different scores at one cut, and neither reply said `provisional_scores`.

## Who found it, and how it showed

A model, in one run of `freshet faults --fault crash-in-rebuild --seed 41` on `b050b0a1`, on a busy machine. It was one of 343 compared rankings.
For `{"q":"titel wor","typos":true,"prefix":true}`, both nodes gave the same ten hits in the same order. All scored 0.7059 on one, and 0.7661 on the other.
That was at 111.3 s. The first node had been killed during the build, and the run saw the new index in force by 114.7 s.

## The cause

It was not traced. Gateways hear of a switch at different moments, so the two may have used different indexes or tables of word statistics.
If so, another search could also differ in its order. We do not know whether earlier builds do the same.

## The test

There is none yet, and the run was not repeated.
