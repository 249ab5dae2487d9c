# gzip-padding-refused

Status: fixed
Rank: 3

A gzip file with zeros at its end, which 0.3.0 read, stopped the import with exit 2.

## Who found it, and how it showed

A model noted it as a lead. On real processes, the import refused the file for garbage after its last member.

## The cause

The fix of [gzip-damaged-member-ends-import](gzip-damaged-member-ends-import.md) refuses whatever follows a member and is not one.

## The fix

Zeros that reach to the file's end are skipped. Zeros before any other byte still stop the import, since a member may be lost there.

## The test

`TypedRowsTest.zerosMayPadAGzipFileButNotStandForAMember`

## The cost

A file whose last members were zeroed from exactly a member's first byte reads as whole, as it does to `gzip`.
