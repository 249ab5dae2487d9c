/** Drafts a first configuration from a sample of the user's data. */
package io.freshet.cli.init;
