/**
 * The search contest of {@code bench compare}: short names and summaries, taken from a file or made
 * up, and searched by their own words. Every answer is checked against the text.
 */
package io.freshet.testbed.text;
