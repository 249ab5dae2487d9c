# marks-stall-shard

Status: fixed
Rank: 1

One legal text with a long run of combining marks stopped its shard's index for minutes, takedowns included.

## Who found it

An independent tester, a model that wrote none of the code. It was also found as `stacked-accents-stall-shard`.

## How it showed

After one write of 1 MB, another item's takedown was not served for over 100 s.

## The cause

ICU sorts a letter's marks by insertion, and the limit on a word's length was applied only afterwards.

## The fix

`StackedMarks` blanks out the marks past 256 in a row before anything is normalized, and keeps every offset. Characters that folding removes
do not end a row. A stem is made of at most 510 characters, and the built-in tokenizer cuts rows of marks too.

## The test

`TokenTest.stackedMarksTakeTimeInProportionToTheText`.

## The cost

None. A word that keeps so many marks was too long to be indexed before too.
