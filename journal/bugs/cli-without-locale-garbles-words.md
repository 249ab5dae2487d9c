# cli-without-locale-garbles-words

Status: fixed
Rank: 2

With no LANG, the command garbled non-ASCII arguments and answered for other words.

## Found by

An independent tester, a model that wrote none of the code.

## How it showed

`freshet search crème` said "No hits.", and a `not` filter let everything through.

## Cause

The JVM decodes arguments and file names by the locale.

## Fix

The launcher sets `LC_ALL=C.UTF-8` when the locale is ASCII. An argument that still holds U+FFFD is refused.

## Test

`MainTest.argumentThatTheLocaleGarbledIsRefused`. The launcher's part was checked with the tester's script.

## Cost

An id that really holds U+FFFD can be named only over HTTP.
