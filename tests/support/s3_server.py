"""A real S3 server on loopback: SeaweedFS from conda-forge."""

import json
import subprocess
from contextlib import contextmanager

from support.programs import find_free_ports, install_conda_program, wait_until

ACCESS_KEY_ID = "test-access-key"
SECRET_ACCESS_KEY = "test-secret-key"
PORT_OPTIONS = [
    f"-{service}.{name}" for service in ("master", "volume", "filer", "s3") for name in ("port", "port.grpc")
]


class S3Server:
    def __init__(self, process, port):
        self.process = process
        self.url = f"http://127.0.0.1:{port}"

    def send_request(self, method, path, body=""):
        """Returns the response's body, or None after a failure."""
        assert self.process.poll() is None, "SeaweedFS has exited"
        command = ["curl", "-sf", "--noproxy", "*", "--max-time", "30", "-X", method, f"{self.url}/{path}"]
        command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}"]
        command += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        command += ["-H", "content-type: application/octet-stream", "--data-binary", body] if body else []
        result = subprocess.run(command, capture_output=True)
        return result.stdout if result.returncode == 0 else None


@contextmanager
def run_s3_server(directory, bucket):
    identity = {
        "name": "test",
        "credentials": [{"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}],
        "actions": ["Admin", "Read", "Write", "List"],
    }
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    ports = dict(zip(PORT_OPTIONS, find_free_ports(len(PORT_OPTIONS))))
    command = [
        install_conda_program("seaweedfs", "weed"),
        "server",
        "-dir=.",
        "-ip=127.0.0.1",
        "-ip.bind=127.0.0.1",
    ]
    command += ["-master.telemetry=false", "-master.raftHashicorp", "-volume.max=0", "-volume.minFreeSpace=0"]
    command += ["-master.volumeSizeLimitMB=256", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
    command += ["-s3", "-s3.config=s3.json", "-s3.ip.bind=127.0.0.1", "-s3.port.iceberg=0"]
    command += [f"{option}={port}" for option, port in ports.items()]
    with open(directory / "weed.log", "w") as log_file:
        process = subprocess.Popen(command, cwd=directory, stdout=log_file, stderr=log_file)
    try:
        server = S3Server(process, ports["-s3.port"])
        wait_until(lambda: server.send_request("PUT", bucket) is not None, "the bucket is created")
        wait_until(
            lambda: server.send_request("PUT", f"{bucket}/ready", "1") is not None, "S3 accepts objects"
        )
        yield server
    finally:
        process.kill()
        process.wait()
