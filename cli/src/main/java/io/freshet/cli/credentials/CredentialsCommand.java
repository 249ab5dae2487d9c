package io.freshet.cli.credentials;

import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import io.freshet.cli.Subcommand;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.server.security.NodeCredentials;
import io.freshet.server.security.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "credentials",
    header = "Makes the certificates and the admin key that a cluster needs beyond loopback.",
    description = {
      "Example: freshet credentials --dir secrets --host a.example,b.example,c.example",
      "Run it again on the same folder to renew the certificate or change its hosts.",
      ""
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields
public final class CredentialsCommand implements Subcommand {
  @Spec private CommandSpec spec;

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Where the files go.")
  private Path dir;

  @Option(
      names = "--host",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description =
          "Each name or address at which clients reach a node; *.example covers a domain.")
  private List<String> hosts;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    for (String host : hosts) {
      if (!InetAddresses.isInetAddress(host)
          && !InternetDomainName.isValid(host.replaceFirst("^\\*\\.", ""))) {
        throw new InvalidInputException(
            Names.quote(host) + " is not a host name or an address; leave out any port");
      }
    }
    NodeCredentials node = new NodeCredentials(dir.resolve("node"));
    Path authorityKey = dir.resolve("ca.key");
    Path authorityCertificate = dir.resolve("ca.pem");
    Path adminKey = dir.resolve("admin.key");
    // The operator may have put any other key in admin.key, so a renewal never reads that.
    Path adminDigest = dir.resolve("admin.sha256");
    if (Stream.of(
            authorityCertificate,
            authorityKey,
            adminKey,
            adminDigest,
            node.authority(),
            node.adminDigest())
        .allMatch(Files::notExists)) {
      Files.createDirectories(dir);
      Authority.Pem authority = Authority.create().toPem();
      writeSecret(authorityKey, authority.key());
      String key = Secrets.newKey();
      writeSecret(adminKey, key + "\n");
      Files.writeString(adminDigest, Secrets.digest(key) + "\n");
      Files.writeString(authorityCertificate, authority.certificate());
    }
    Authority.Pem authority =
        new Authority.Pem(readKept(authorityCertificate), readKept(authorityKey));
    Authority.Pem issued = Authority.fromPem(authority).issue(hosts);
    if (Files.notExists(node.adminDigest())) {
      if (Files.notExists(adminDigest)) {
        throw new InvalidInputException(
            adminDigest + " is missing. To renew, copy it from the credentials of any node");
      }
      Files.createDirectories(node.folder());
      Files.copy(adminDigest, node.adminDigest());
    }
    if (Files.notExists(node.authority())) {
      Files.writeString(node.authority(), authority.certificate());
    }
    Files.writeString(node.certificate(), issued.certificate());
    Files.deleteIfExists(node.privateKey());
    writeSecret(node.privateKey(), issued.key());
    spec.commandLine()
        .getOut()
        .printf(
            """
            %s  copy to every node, and start it with --credentials
            %s  give to every client (--ca); it is not secret
            %s  the first admin key (--key-file)
            %s  signs node certificates; keep it off the nodes
            """,
            node.folder(), authorityCertificate, adminKey, authorityKey);
    return 0;
  }

  /** A new authority would not fit the cluster that has the earlier one. */
  private static String readKept(Path file) throws IOException {
    if (Files.notExists(file)) {
      throw new InvalidInputException(
          file + " is missing. Put it back to renew, or give an empty folder for a new cluster");
    }
    return Files.readString(file);
  }

  /** Fails rather than replace a secret. No other user can ever read the file. */
  private static void writeSecret(Path file, String content) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, content);
  }
}
