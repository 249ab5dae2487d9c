# undated-export-ends-gap

Status: open
Rank: 2

An `import --complete` without a fence counts as exported when the command starts, so an older file ends a gap whose takedowns it lacks.

## Who found it, and how it showed

A model that wrote none of the code, by reading.

## The cause

Nothing but a fence says when a file was exported.

## The fix

There is none yet. Ending no gap without a fence would be safe, but would refuse a sound file that an operator has just exported. A file's own time says when its export ended, or when it was copied.
