"""A SoftHSM token in a temporary directory."""

import subprocess

from support.governance import apply_change
from support.programs import run_lemark

MODULE_PATH = "/usr/lib/softhsm/libsofthsm2.so"
PIN = "user-pin"


class SoftToken:
    """Its label is `bank`. Processes find it through the SOFTHSM2_CONF that `monkeypatch` sets."""

    def __init__(self, directory, monkeypatch):
        self.directory = directory
        self.pin_path = directory / "pin"
        (directory / "tokens").mkdir(parents=True)
        (directory / "softhsm2.conf").write_text(f"directories.tokendir = {directory / 'tokens'}\n")
        monkeypatch.setenv("SOFTHSM2_CONF", str(directory / "softhsm2.conf"))
        self.pin_path.touch(0o600)
        self.pin_path.write_text(PIN + "\n")
        self.initialize_token()

    def initialize_token(self, pin=PIN):
        command = ["softhsm2-util", "--init-token", "--free", "--label", "bank", "--so-pin", "officer-pin"]
        subprocess.run([*command, "--pin", pin], check=True, capture_output=True)

    def format_uri(self, label, has_pin_source=True):
        pin_source = f"&pin-source=file:{self.pin_path}" if has_pin_source else ""
        return f"pkcs11:token=bank;object={label}?module-path={MODULE_PATH}{pin_source}"

    def generate_key(self, role, name):
        """The key's label is `name`. Returns the path of the public file."""
        public_path = self.directory / f"{name}.public.toml"
        run_lemark("keygen", role, "--name", name, "--key", self.format_uri(name), "--output", public_path)
        return public_path

    def write_config(self, cluster, name):
        """Returns the path of a config file for the key with the label `name`."""
        path = self.directory / f"{name}.config.toml"
        path.write_text(
            f'genesis = "{cluster.genesis_path}"\nname = "{name}"\nkey = "{self.format_uri(name)}"\n'
            'state_directory = "state"\n'
        )
        return path

    def rotate_key(self, cluster, role, name):
        """Moves the party `name` to a new key on this token. Returns the path of its config file."""
        apply_change(cluster, "--rotate-key", self.generate_key(role, name))
        return self.write_config(cluster, name)

    def remove_token(self):
        (self.directory / "tokens").rename(self.directory / "removed")
        (self.directory / "tokens").mkdir()

    def restore_token(self):
        (self.directory / "tokens").rename(self.directory / "replacement")
        (self.directory / "removed").rename(self.directory / "tokens")
