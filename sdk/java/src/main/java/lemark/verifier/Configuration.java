package lemark.verifier;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/** The parties and rules of a ledger between two governance decisions. Keys are in hexadecimal digits. */
public record Configuration(String origin, long number, long rulesVersion, long duplicateWindowSeconds,
    List<Currency> currencies, List<Replica> replicas, List<Member> members, long governorThreshold,
    List<Party> governors, List<Party> auditors, List<Party> operators, List<Party> validators) {
  public record Currency(String code, int minorDigits) {}

  public record Party(String name, String publicKey) {}

  public record DebitCap(String currency, long amountMinor) {}

  public record Member(
      String name, String bic, String publicKey, boolean isSuspended, List<DebitCap> debitCaps) {}

  public record Replica(int id, String site, String keyName, String publicKey, String peerAddress,
      String clientAddress, boolean isVoter) {
    public String getName() {
      return "r" + id;
    }

    String computeKeyId() {
      byte[] prefix = (keyName + "\n\1").getBytes(UTF_8);
      return HexFormat.of().formatHex(Hashes.computeSha256(prefix, HexFormat.of().parseHex(publicKey)), 0, 4);
    }
  }

  public Optional<Currency> findCurrency(String code) {
    return currencies.stream().filter(currency -> currency.code().equals(code)).findAny();
  }

  /** Does not validate the result. */
  static Configuration readConfiguration(ByteReader reader) {
    return new Configuration(reader.readString(), reader.readUnsigned("the configuration number"),
        reader.readInteger(4), reader.readInteger(8),
        reader.readList(() -> new Currency(reader.readString(), reader.readByte())),
        reader.readList(() -> readReplica(reader)), reader.readList(() -> readMember(reader)),
        reader.readInteger(4), readParties(reader), readParties(reader), readParties(reader),
        readParties(reader));
  }

  private static Replica readReplica(ByteReader reader) {
    return new Replica(reader.readByte(), reader.readString(), reader.readString(), reader.readDigest(),
        reader.readString(), reader.readString(), reader.readBoolean());
  }

  private static Member readMember(ByteReader reader) {
    return new Member(reader.readString(), reader.readString(), reader.readDigest(), reader.readBoolean(),
        reader.readList(() -> new DebitCap(reader.readString(), reader.readInteger(8))));
  }

  private static List<Party> readParties(ByteReader reader) {
    return reader.readList(() -> new Party(reader.readString(), reader.readDigest()));
  }

  String computeDigest() {
    ByteWriter writer = new ByteWriter().writeString("lemark/configuration/v1").writeString(origin);
    writer.writeInteger(number, 8).writeInteger(rulesVersion, 4).writeInteger(duplicateWindowSeconds, 8);
    writer.writeList(
        currencies, currency -> writer.writeString(currency.code()).writeInteger(currency.minorDigits(), 1));
    writer.writeList(replicas, replica -> {
      writer.writeInteger(replica.id(), 1).writeString(replica.site()).writeString(replica.keyName());
      writer.writeHex(replica.publicKey()).writeString(replica.peerAddress());
      writer.writeString(replica.clientAddress()).writeBoolean(replica.isVoter());
    });
    writer.writeList(members, member -> {
      writer.writeString(member.name()).writeString(member.bic()).writeHex(member.publicKey());
      writer.writeBoolean(member.isSuspended());
      writer.writeList(
          member.debitCaps(), cap -> writer.writeString(cap.currency()).writeInteger(cap.amountMinor(), 8));
    });
    writer.writeInteger(governorThreshold, 4);
    for (List<Party> parties : List.of(governors, auditors, operators, validators)) {
      writer.writeList(parties, party -> writer.writeString(party.name()).writeHex(party.publicKey()));
    }
    return Hashes.computeSha256Hex(writer.toByteArray());
  }

  /** Returns the successor in which only {@code memberName} is newly suspended. */
  Configuration suspendMember(String memberName) {
    List<Member> newMembers =
        members.stream()
            .map(member
                -> new Member(member.name(), member.bic(), member.publicKey(),
                    member.isSuspended() || member.name().equals(memberName), member.debitCaps()))
            .toList();
    return new Configuration(origin, number + 1, rulesVersion, duplicateWindowSeconds, currencies, replicas,
        newMembers, governorThreshold, governors, auditors, operators, validators);
  }
}
