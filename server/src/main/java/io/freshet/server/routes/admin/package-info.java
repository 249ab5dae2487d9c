/**
 * What an operator asks for: configurations, drains, copies and splits, keys, connectors and their
 * dead letters, audits, and backups.
 *
 * <p>Long work goes a page for each call, and the caller holds the cursor. Endpoints start on an
 * event loop, and leave whatever blocks to another thread.
 */
package io.freshet.server.routes.admin;
