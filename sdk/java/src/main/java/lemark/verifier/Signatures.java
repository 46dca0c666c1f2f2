package lemark.verifier;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.NoSuchAlgorithmException;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;
import java.util.Set;

/** The JDK checks the equation of Ed25519, but accepts points that docs/formats.md excludes. */
final class Signatures {
  static final int SIGNATURE_SIZE = 64;
  private static final int POINT_SIZE = 32;
  private static final String X509_KEY_PREFIX = "302a300506032b6570032100";
  private static final BigInteger FIELD_PRIME = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
  private static final BigInteger GROUP_ORDER =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
  private static final BigInteger ORDER_8_Y =
      new BigInteger("05fc536d880238b13933c6d305acdfd5f098eff289f4c345b027b2c28f95e826", 16);
  // The y coordinates of the eight points whose order divides 8.
  private static final Set<BigInteger> SMALL_ORDER_Y = Set.of(BigInteger.ZERO, BigInteger.ONE,
      FIELD_PRIME.subtract(BigInteger.ONE), ORDER_8_Y, FIELD_PRIME.subtract(ORDER_8_Y));

  private Signatures() {}

  static boolean isSignatureValid(String publicKeyHex, byte[] message, byte[] signature) {
    if (signature.length != SIGNATURE_SIZE || isPointExcluded(HexFormat.of().parseHex(publicKeyHex))
        || isPointExcluded(signature) || decodeNumber(signature, POINT_SIZE).compareTo(GROUP_ORDER) >= 0) {
      return false;
    }
    try {
      var keySpec = new X509EncodedKeySpec(HexFormat.of().parseHex(X509_KEY_PREFIX + publicKeyHex));
      Signature verifier = Signature.getInstance("Ed25519");
      verifier.initVerify(KeyFactory.getInstance("Ed25519").generatePublic(keySpec));
      verifier.update(message);
      return verifier.verify(signature);
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("the Java runtime lacks Ed25519", exception);
    } catch (GeneralSecurityException exception) {
      return false; // A point is not on the curve.
    }
  }

  /** Whether the point at the start of {@code bytes} is not canonical, or has a small order. */
  private static boolean isPointExcluded(byte[] bytes) {
    BigInteger y = decodeNumber(bytes, 0).clearBit(255);
    return y.compareTo(FIELD_PRIME) >= 0 || SMALL_ORDER_Y.contains(y);
  }

  private static BigInteger decodeNumber(byte[] littleEndian, int offset) {
    byte[] bigEndian = new byte[POINT_SIZE];
    for (int index = 0; index < POINT_SIZE; index++) {
      bigEndian[POINT_SIZE - 1 - index] = littleEndian[offset + index];
    }
    return new BigInteger(1, bigEndian);
  }
}
