# late-copy-undoes-correction

Status: fixed
Rank: 2

A late copy of a put with a mistyped version undid its correction and every write since, takedowns too, and froze the group again.

## Who found it, and how it showed

An independent tester, a model that wrote none of the code, first in a recorded run under load. The put timed out at a paused gateway and was resent elsewhere.
It was corrected, and a takedown was acknowledged. The gateway woke and forwarded its copy, and the item was served.

## The cause

A correction lowers the version that writes must pass, and left no trace of what it replaced. So the copy was simply a higher version.

## The fix

The cell keeps a mark: the replaced version, a hash of its value, and its place in its stream. It lasts through later writes and a delete, until the source reaches that version. Only format 6 sets it. A second correction used to drop the first one's mark, so the edition of 0.6.0 keeps the last eight (`aSecondCorrectionDoesNotLetTheFirstMistakeReturn`).
`Corrections` judges a change at exactly that version. The same place proves a copy, which is `superseded`. The same content proves nothing, since the source may have come so far, so it is a `conflict`.
A correction with a new fence, the replay of a dead letter, a lookup's reply, and a value whose version was announced again all get in.

| Weighed, not built | Why not |
|---|---|
| Answer the same content `superseded` | A source that really reaches the version would lose its write in silence |
| Let the copy in whenever it is the next version | 7 is corrected to 5, 6 is a takedown, and the copy of 7 lifts it. It gets in only if it changes no value, as most rows of the next day's export do |
| Refuse every version between the corrected and the replaced one | Those are the source's next writes |
| Mark a row that its source made anew, too | Its versions come up again as a matter of course, and places already order its events |

## What it does not cover

- Each correction remembers only the write that it replaced. If a source sent several mistyped versions before one correction, a copy of an earlier one cannot be told from its next write, short of keeping every write.
- A mistyped announcement has no content. Its copy makes the group pending again, which serves no wrong value.
- Once the version is announced again, a copy gets in. A stream announces an event that was refused, so that event applies if it is read a second time.
- The hash is of the stored bytes. After a field is filled or converted, or a restore gives fields other ids, only the place still matches.
- Corrections from before format 6 left no mark.

## The test

`CorrectionsTest`. `RestoresTest` checks that backups carry the mark. The tester's script was lost, so a new one repeated its steps on two real nodes.

## The cost

A source that reaches the mistyped version with the very same content is refused once, and must send a correction, or have its dead letter replayed.
So an import whose date was once mistyped for a later one may need `--correct` when that date comes.
A corrected cell takes about 10 bytes more. A backup's line has new keys for the mark.
