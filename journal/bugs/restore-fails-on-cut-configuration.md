# restore-fails-on-cut-configuration

Status: fixed
Rank: 3

An emoji on the 1,025th character of a configuration, or a rare form of YAML, made the text without `sources` unreadable, so that no point could be restored.

## Who found it

An independent tester, a model that wrote none of the code, on real processes.

## How it showed

`restore` ended with an unexpected error, and `config apply` of such a file answered 500.

## The cause

The YAML parser throws if its buffer ends within a surrogate pair. And cutting a key out of the text left bad YAML after an explicit key, or before a document's end mark.

## The fix

The parser's buffer holds the longest legal text. The cut is compared with the tree that it should give, and the rest is written anew if they differ.

## The test

`ConfigurationTest.anEmojiMayStandAnywhere` and `textWithoutItsSourcesIsNoLongerAndHasTheSameGroups`.

## The cost

Each parse of a configuration takes half a megabyte for a moment.
