package io.freshet.cli.credentials;

import com.google.common.net.InetAddresses;
import io.freshet.model.InvalidInputException;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.SignatureException;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's own certificate authority. Whatever it signs is trusted as a node. */
record Authority(X509CertificateHolder certificate, PrivateKey key) {
  private static final Duration AUTHORITY_LIFE = Duration.ofDays(3650);

  /** The longest that Apple's systems accept from a private authority. */
  private static final Duration NODE_LIFE = Duration.ofDays(825);

  private static final Duration CLOCK_SKEW = Duration.ofDays(1);
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A certificate and its private key, as PEM text. */
  record Pem(String certificate, String key) {}

  static Authority create() throws GeneralSecurityException, IOException {
    return create(AUTHORITY_LIFE);
  }

  static Authority create(Duration life) throws GeneralSecurityException, IOException {
    KeyPair pair = newKeyPair();
    X500Name name =
        new X500Name("CN=Freshet authority " + HexFormat.of().toHexDigits(RANDOM.nextInt()));
    X509v3CertificateBuilder draft =
        draft(name, name, pair.getPublic(), life)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new Authority(sign(draft, pair.getPrivate()), pair.getPrivate());
  }

  static Authority fromPem(Pem pem) throws IOException {
    try (PEMParser in = new PEMParser(new StringReader(pem.certificate() + pem.key()))) {
      if (in.readObject() instanceof X509CertificateHolder certificate
          && in.readObject() instanceof PrivateKeyInfo key) {
        return new Authority(certificate, new JcaPEMKeyConverter().getPrivateKey(key));
      }
      throw new InvalidInputException("the folder's authority is not one that this command made");
    }
  }

  Pem toPem() throws IOException {
    return toPem(certificate, key);
  }

  /** A certificate for nodes that clients reach under any of these names or addresses. */
  Pem issue(List<String> hosts) throws GeneralSecurityException, IOException {
    Instant end = certificate.getNotAfter().toInstant();
    if (end.isBefore(Instant.now())) {
      throw new InvalidInputException(
          "the authority expired at %s, so nobody would trust what it signs. Give an empty folder to make a new one, for every node and client"
              .formatted(end));
    }
    KeyPair pair = newKeyPair();
    GeneralName[] names =
        hosts.stream()
            .map(host ->
                new GeneralName(
                    InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                    host))
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X509v3CertificateBuilder draft =
        draft(
                certificate.getSubject(),
                new X500Name("CN=Freshet node"),
                pair.getPublic(),
                NODE_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
    X509CertificateHolder issued = sign(draft, key);
    if (!vouchesFor(issued)) {
      throw new InvalidInputException(
          "ca.key is not the key of ca.pem. Put back the pair that this command made together");
    }
    return toPem(issued, pair.getPrivate());
  }

  private boolean vouchesFor(X509CertificateHolder issued) throws GeneralSecurityException {
    JcaX509CertificateConverter converter = new JcaX509CertificateConverter();
    try {
      converter.getCertificate(issued).verify(converter.getCertificate(certificate).getPublicKey());
      return true;
    } catch (SignatureException | InvalidKeyException _) {
      return false;
    }
  }

  private static X509v3CertificateBuilder draft(
      X500Name issuer, X500Name subject, PublicKey key, Duration life)
      throws GeneralSecurityException, IOException {
    Instant from = Instant.now().minus(CLOCK_SKEW);
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(from),
            Date.from(from.plus(life)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException {
    try {
      return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static KeyPair newKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static Pem toPem(X509CertificateHolder certificate, PrivateKey key) throws IOException {
    return new Pem(text(certificate), text(new JcaPKCS8Generator(key, null)));
  }

  private static String text(Object object) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter out = new JcaPEMWriter(text)) {
      out.writeObject(object);
    }
    return text.toString();
  }
}
