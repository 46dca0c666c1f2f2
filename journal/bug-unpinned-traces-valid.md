# Traces without a pinned key were `valid`

An independent tester (a model) of the verdicts read this in the code.

**Symptom.** Without `genesis.toml`, `lemark trace validate` accepted any key for a trace or a checkpoint, printed a note, and exited with 0. It ignored `--history` then.

**Fix.** A replica whose key is not pinned is `partial`. `--history` without a genesis file is an error.
A tester (a model) of this fix found that a genesis file without a validator still let any key sign a checkpoint. No key does then: `test_no_key_signs_a_checkpoint_if_genesis_names_no_validator`.

**Cost.** A copy needs `genesis.toml`, which `lemark incident collect` includes.

**Test.** `test_traces_are_not_valid_unless_genesis_pins_their_keys`.
