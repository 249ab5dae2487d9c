/**
 * What Debezium captures of a database, and when that is known to give right answers. No list of
 * bad settings can be whole, so this is a list of good ones: {@link
 * io.freshet.sources.capture.ListedSettings} for a connector, and {@link
 * io.freshet.sources.capture.PostgresTables} and {@link io.freshet.sources.capture.MySqlTables} for
 * servers and tables. Whatever else touches a source's tables is an {@link
 * io.freshet.sources.capture.Objection}, and {@link io.freshet.sources.capture.CaptureCheck}
 * gathers those. Add to a list only what a test with real servers has shown to be right.
 *
 * <p>Nothing here reads a topic or keeps state, and any thread may call.
 */
package io.freshet.sources.capture;
