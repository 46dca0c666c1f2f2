package lemark.verifier;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static lemark.verifier.VerificationException.quoteText;
import static lemark.verifier.VerificationException.requireCondition;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import lemark.verifier.Configuration.Currency;
import lemark.verifier.Configuration.DebitCap;
import lemark.verifier.Configuration.Member;
import lemark.verifier.Configuration.Party;
import lemark.verifier.Configuration.Replica;

/** The conditions of docs/formats.md on a configuration, and on the step from one to the next. */
final class ConfigurationRules {
  private static final int MAX_REPLICA_ID = 63;
  private static final long MAX_AMOUNT_MINOR = 999_999_999_999_999_999L;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,31}");
  private static final Pattern TOKEN = Pattern.compile("[!-*,-~]{1,200}");
  private static final Pattern ADDRESS = Pattern.compile(".+:[1-9][0-9]{0,4}");
  private static final Pattern BIC = Pattern.compile("|[A-Za-z0-9]{8}|[A-Za-z0-9]{11}");
  private static final Pattern CURRENCY_CODE = Pattern.compile("[A-Z]{3}");

  private ConfigurationRules() {}

  static void validateConfiguration(Configuration configuration) {
    List<Currency> currencies = configuration.currencies();
    List<Replica> replicas = configuration.replicas();
    List<Party> parties = new ArrayList<>();
    configuration.members().forEach(member -> parties.add(new Party(member.name(), member.publicKey())));
    Stream
        .of(configuration.governors(), configuration.auditors(), configuration.operators(),
            configuration.validators())
        .forEach(parties::addAll);
    validateText("origin", configuration.origin(), TOKEN);
    validateRange("rules_version", configuration.rulesVersion(), 1, 0xffff_ffffL);
    validateRange("duplicate_window_seconds", configuration.duplicateWindowSeconds(), 1, 3660 * 86_400);
    validateRange(
        "governor_threshold", configuration.governorThreshold(), 1, configuration.governors().size());
    validateRange("the number of currencies and parties", currencies.size() + parties.size(), 0, 4096);
    requireCondition(!currencies.isEmpty(), "currencies is empty");
    requireCondition(replicas.stream().anyMatch(Replica::isVoter), "replicas has no voter");
    for (Currency currency : currencies) {
      validateText("currency", currency.code(), CURRENCY_CODE);
      validateRange("minor_digits", currency.minorDigits(), 0, 8);
    }
    for (Replica replica : replicas) {
      validateReplica(replica);
      parties.add(new Party(replica.getName(), replica.publicKey()));
    }
    parties.forEach(party -> validateText("name", party.name(), NAME));
    Set<String> currencyCodes = collectUnique("currency", currencies.stream().map(Currency::code));
    configuration.members().forEach(member -> validateMember(member, currencyCodes));
    collectUnique("name", parties.stream().map(Party::name));
    collectUnique("public_key", parties.stream().map(Party::publicKey));
    collectUnique("key name", replicas.stream().map(Replica::keyName));
    collectUnique("address",
        replicas.stream().flatMap(replica -> Stream.of(replica.peerAddress(), replica.clientAddress())));
    collectUnique("bic", configuration.members().stream().map(Member::bic).filter(bic -> !bic.isEmpty()));
  }

  /** Requires that {@code successor} may follow the last configuration of {@code history}. */
  static void validateTransition(List<Configuration> history, Configuration successor, boolean isRecovery) {
    Configuration base = history.get(history.size() - 1);
    validateConfiguration(successor);
    requireCondition(successor.rulesVersion() >= base.rulesVersion(),
        "rules_version cannot fall from %d to %d", base.rulesVersion(), successor.rulesVersion());
    requireCondition(Set.copyOf(successor.currencies()).containsAll(base.currencies()),
        "a currency cannot be changed or removed");
    Set<String> memberNames = successor.members().stream().map(Member::name).collect(toSet());
    base.members().forEach(member
        -> requireCondition(
            memberNames.contains(member.name()), "member %s cannot be removed", member.name()));
    List<Replica> newReplicas = isRecovery ? successor.replicas() : listJoiningReplicas(base, successor);
    if (newReplicas.isEmpty()) {
      return;
    }
    List<Replica> earlierReplicas = history.stream().flatMap(earlier -> earlier.replicas().stream()).toList();
    boolean hasUnusedId =
        Stream.concat(earlierReplicas.stream(), newReplicas.stream()).map(Replica::id).distinct().count()
        <= MAX_REPLICA_ID;
    Set<Integer> reservedIds =
        (hasUnusedId ? earlierReplicas : base.replicas()).stream().map(Replica::id).collect(toSet());
    Set<String> usedKeys = earlierReplicas.stream().map(Replica::publicKey).collect(toSet());
    for (Replica replica : newReplicas) {
      requireCondition(!reservedIds.contains(replica.id()) && !usedKeys.contains(replica.publicKey()),
          "new replica %s reuses the ID or key of an earlier replica", replica.getName());
    }
  }

  /** Also requires that a replica keeps its key, and joins and leaves as a learner. */
  private static List<Replica> listJoiningReplicas(Configuration base, Configuration successor) {
    Map<Integer, Replica> leaving =
        new HashMap<>(base.replicas().stream().collect(toMap(Replica::id, replica -> replica)));
    List<Replica> joining = new ArrayList<>();
    for (Replica replica : successor.replicas()) {
      Replica previous = leaving.remove(replica.id());
      if (previous == null) {
        joining.add(replica);
      } else {
        requireCondition(
            previous.keyName().equals(replica.keyName()) && previous.publicKey().equals(replica.publicKey()),
            "the key of %s cannot change", replica.getName());
      }
    }
    Stream.concat(joining.stream(), leaving.values().stream())
        .forEach(replica
            -> requireCondition(
                !replica.isVoter(), "%s must join and leave as a learner", replica.getName()));
    return joining;
  }

  private static void validateReplica(Replica replica) {
    validateRange("replica id", replica.id(), 0, MAX_REPLICA_ID);
    validateText("site", replica.site(), NAME);
    validateText("key name", replica.keyName(), TOKEN);
    for (String address : List.of(replica.peerAddress(), replica.clientAddress())) {
      validateText("address", address, TOKEN);
      validateText("address", address, ADDRESS);
      validateRange("port", Integer.parseInt(address.substring(address.lastIndexOf(':') + 1)), 1, 65_535);
    }
  }

  private static void validateMember(Member member, Set<String> currencyCodes) {
    validateText("bic", member.bic(), BIC);
    for (DebitCap cap : member.debitCaps()) {
      requireCondition(currencyCodes.contains(cap.currency()), "%s has a debit cap in an unlisted currency",
          member.name());
      validateRange("the amount_minor of a debit cap", cap.amountMinor(), 0, MAX_AMOUNT_MINOR);
    }
    collectUnique("debit cap currency", member.debitCaps().stream().map(DebitCap::currency));
  }

  private static void validateText(String fieldName, String text, Pattern pattern) {
    if (!pattern.matcher(text).matches()) {
      throw new VerificationException(fieldName + " " + quoteText(text) + " does not match " + pattern);
    }
  }

  static long validateRange(String fieldName, long value, long minValue, long maxValue) {
    requireCondition(minValue <= value && value <= maxValue, "%s is %d, expected %d to %d", fieldName, value,
        minValue, maxValue);
    return value;
  }

  private static Set<String> collectUnique(String fieldName, Stream<String> values) {
    Set<String> unique = new HashSet<>();
    values.forEach(
        value -> requireCondition(unique.add(value), "%s %s appears more than once", fieldName, value));
    return unique;
  }
}
