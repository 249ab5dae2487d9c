package io.freshet.testbed.sources;

import static com.google.common.base.Verify.verify;

import io.freshet.cli.Main;
import io.freshet.server.security.NodeCredentials;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;

/** PEM files for a server: a new authority, and a certificate that it signed for one host. */
public record Certificates(Path authority, Path certificate, Path key) {
  public static Certificates issue(Path folder, String host) {
    int exit =
        Main.commandLine()
            .setOut(new PrintWriter(Writer.nullWriter()))
            .execute("credentials", "--dir", folder.toString(), "--host", host);
    verify(exit == 0, "no certificate was made");
    NodeCredentials files = new NodeCredentials(folder.resolve("node"));
    return new Certificates(files.authority(), files.certificate(), files.privateKey());
  }
}
