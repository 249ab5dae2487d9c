# The manual's structure

## The problem

The manual had grown to 54 flat pages of about 100,000 words. A tester, a model, followed the tutorial but little after it, and quoted sentences that it could not understand.
There were three causes. Each fixed bug had added a sentence beside the usual case. Sentences had been compressed to keep the pages short. And the pages used private words, such as "owed", "a yes" and "replies name the source".

## The options

| Option | Result |
|---|---|
| Delete the special cases | Rejected. Each is a limit or a remedy that somebody will need, and most exist nowhere else. |
| Give each source a second page for its special cases | Rejected. It would add about ten pages, and break the links from messages, alerts and the changelog. |
| Keep one page for each task, with the usual case first and a last section "Special cases" | Chosen. A newcomer can stop early, and nearly all headings keep their anchors. |

The pages are in four folders: starting, tasks, reference and internals. What only explains a mechanism left the task pages: the rules of placement, the rehearsal and the threads' priorities.
The details of import formats went to the reference. Two pages are new, on the basic ideas and on a results page. `DocsLinksTest` checks every link, and every page that a message names.

## What did not work

The manual was meant to get shorter, and it did not. The 30 pages for starting and tasks had 48,000 words, and with the pages that were split from them they now have 52,000. The two new pages add 1,400.
Our guess that much was said twice was wrong. These pages held little repetition and little history, and writing the compressed sentences out cost more words than removing those saved.
What got shorter is the way to a working result. The PostgreSQL page reaches a first search in under 400 words, and has its special cases in the second half.

## How it was checked

A script listed each number and each name in backticks that an old page had and its new one lacks, and each was restored or found on another page. That does not prove that no condition was lost in a rewritten sentence.
The tutorials run as tests. The examples for PostgreSQL, importing, the results page and the upgrade of a local cluster from 0.6.0 were run once against real servers, and are not tests.

## What comes next

The special cases of Debezium and PostgreSQL are long because the product has that many. They get shorter only if its rules get simpler.
The product's own messages still use some of the private words, such as `owed`, which the glossary explains.
