# prefix-lost-after-punctuation

Status: fixed
Rank: 2

Search as one types lost the item at each apostrophe or decimal point, and within Thai words.

## Who found it

An independent tester, a model that wrote none of the code.

## How it showed

`don'` and `python 3.` found nothing.

## The cause

Only a word that ended at the text's last character was a prefix. A dictionary cuts an unfinished Thai word into shorter ones.

## The fix

The last word is a prefix unless a space or a quote follows it, and so is its bare form. The last two to four words of a dictionary's script
are also tried as one.

## The test

`SpellingsTest.anItemIsFoundAfterEveryKeyOfItsTitle`.

## The cost

Up to three more lookups of completions for such a script.
