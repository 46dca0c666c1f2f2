package lemark.verifier;

import static lemark.verifier.ConfigurationRules.validateRange;
import static lemark.verifier.VerificationException.quoteText;
import static lemark.verifier.VerificationException.requireCondition;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import lemark.verifier.Configuration.Currency;
import lemark.verifier.Configuration.DebitCap;
import lemark.verifier.Configuration.Member;
import lemark.verifier.Configuration.Party;
import lemark.verifier.Configuration.Replica;

/** The content of genesis.toml, the one file that a verifier trusts. */
record Genesis(Configuration configuration, boolean expectsDrill) {
  private static final long DEFAULT_DUPLICATE_WINDOW_SECONDS = 5 * 86_400;

  static Genesis parseGenesis(String text) {
    Genesis genesis = TableReader.readWholeTable(TomlParser.parseDocument(text), Genesis::readGenesis);
    ConfigurationRules.validateConfiguration(genesis.configuration());
    return genesis;
  }

  private static Genesis readGenesis(TableReader table) {
    validateRange("version", table.takeInteger("version"), 1, 1);
    Configuration configuration = new Configuration(table.takeString("origin"), 0,
        table.takeValue("rules_version", Long.class, 1L),
        table.takeValue("duplicate_window_seconds", Long.class, DEFAULT_DUPLICATE_WINDOW_SECONDS),
        table.takeTables("currencies", Genesis::readCurrency),
        table.takeTables("replicas", Genesis::readReplica), table.takeTables("members", Genesis::readMember),
        table.takeInteger("governor_threshold"), table.takeTables("governors", Genesis::readParty),
        table.takeTables("auditors", Genesis::readParty), table.takeTables("operators", Genesis::readParty),
        table.takeTables("validators", Genesis::readParty));
    return new Genesis(configuration, table.takeValue("drill", Boolean.class, false));
  }

  private static Currency readCurrency(TableReader table) {
    return new Currency(table.takeString("code"),
        (int) validateRange("minor_digits", table.takeInteger("minor_digits"), 0, 255));
  }

  private static Replica readReplica(TableReader table) {
    String name = table.takeString("id");
    requireCondition(name.matches("r(0|[1-9][0-9]?)"), "replica id %s is not r0 to r63", quoteText(name));
    String[] parts = table.takeString("verifier_key").split("\\+", 3);
    requireCondition(parts.length == 3, "the verifier_key of %s is not name+key_id+key", name);
    byte[] key = LineReader.parseBase64("verifier_key", parts[2], 1 + Hashes.DIGEST_SIZE);
    Replica replica = new Replica(Integer.parseInt(name.substring(1)), table.takeString("site"), parts[0],
        HexFormat.of().formatHex(key, 1, key.length), table.takeString("peer_address"),
        table.takeString("client_address"), table.takeValue("is_voter", Boolean.class, true));
    requireCondition(key[0] == 1 && replica.computeKeyId().equals(parts[1]),
        "the key ID of %s does not match its name and Ed25519 key", name);
    return replica;
  }

  private static Party readParty(TableReader table) {
    byte[] key = LineReader.parseBase64("public_key", table.takeString("public_key"), Hashes.DIGEST_SIZE);
    return new Party(table.takeString("name"), HexFormat.of().formatHex(key));
  }

  private static Member readMember(TableReader table) {
    Party party = readParty(table);
    return new Member(party.name(), table.takeValue("bic", String.class, ""), party.publicKey(),
        table.takeValue("is_suspended", Boolean.class, false),
        table.takeTables(
            "debit_caps", cap -> new DebitCap(cap.takeString("currency"), cap.takeInteger("amount_minor"))));
  }

  /** Removes each key that it reads, so that the remaining keys are the unknown ones. */
  private record TableReader(Map<String, Object> values) {
    static <T> T readWholeTable(Object value, Function<TableReader, T> readTable) {
      requireCondition(value instanceof TomlParser.Table, "an array has an element that is not a table");
      Map<String, Object> values = ((TomlParser.Table) value).values();
      T result = readTable.apply(new TableReader(values));
      requireCondition(values.isEmpty(), "unknown key %s", quoteText(String.join(", ", values.keySet())));
      return result;
    }

    /** With a null {@code defaultValue}, the key is required. */
    <T> T takeValue(String key, Class<T> type, T defaultValue) {
      Object value = values.containsKey(key) ? values.remove(key) : defaultValue;
      requireCondition(
          type.isInstance(value), "key %s is missing, or is not of type %s", key, type.getSimpleName());
      return type.cast(value);
    }

    String takeString(String key) {
      return takeValue(key, String.class, null);
    }

    long takeInteger(String key) {
      return takeValue(key, Long.class, null);
    }

    <T> List<T> takeTables(String key, Function<TableReader, T> readTable) {
      TomlParser.Array array = takeValue(key, TomlParser.Array.class, new TomlParser.Array(List.of(), false));
      return array.elements().stream().map(element -> readWholeTable(element, readTable)).toList();
    }
  }
}
