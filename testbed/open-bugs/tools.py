"""Finds, installs or builds what the cases need. All of it runs as root."""
import os
import shutil
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
# Outside the checkout, where the user postgres can read it.
KEPT = Path("/var/cache/freshet-open-bugs")

# A program, and its Debian packages.
PROGRAMS = {"unshare": "util-linux", "ip": "iproute2", "nft": "nftables", "strace": "strace", "jq": "jq", "curl": "curl",
            "chromedriver": "chromium chromium-driver"}
# A Python module, and its packages in conda-forge and in Debian.
MODULES = {"psycopg2": ("psycopg2", "python3-psycopg2"), "confluent_kafka": ("python-confluent-kafka", "python3-confluent-kafka"),
           "pyarrow": ("pyarrow", None), "aiohttp": ("aiohttp", "python3-aiohttp")}
# An earlier release, the variable that names its launcher, and its commit.
RELEASES = {"0.1.0": ("FRESHET_010", "168318c"), "0.2.0": ("FRESHET_020", "d81a81f"), "0.3.0": ("FRESHET_030", "d9f8b78"),
            "0.4.0": ("FRESHET_040", "68690047"), "0.5.0": ("FRESHET_050", "9b907c4a")}


class Missing(Exception):
    """Something that a case needs cannot be had here."""


class Tools:
    """Provides each thing once, however many cases ask for it at a time."""

    def __init__(self, deadline, log):
        self.deadline, self.log = deadline, log
        self.results, self.locks = {}, defaultdict(threading.Lock)

    def __enter__(self):
        self.log.write_text("")
        self.scratch = Path(tempfile.mkdtemp(prefix="freshet-open-bugs-"))
        self.scratch.chmod(0o755)
        return self

    def __exit__(self, *_):
        shutil.rmtree(self.scratch, ignore_errors=True)

    def provide(self, needs):
        """The environment for a case with these needs."""
        modules = tuple(sorted(need for need in needs if need in MODULES))
        environment = dict(os.environ)
        for need in needs:
            if need not in MODULES:
                environment.update(self.once(need, self.find))
        if modules:
            environment.update(self.once(modules, self.python))
        return environment

    def once(self, need, find):
        with self.locks[need]:
            if need not in self.results:
                try:
                    self.results[need] = find(need)
                except (Missing, OSError) as cause:
                    self.results[need] = Missing(f"needs {need if isinstance(need, str) else ' and '.join(need)}: {cause}")
        if isinstance(self.results[need], Missing):
            raise self.results[need]
        return self.results[need]

    def find(self, need):
        if need == "freshet":
            home = self.call("bash", "-c", 'source bin/lib/jdk.sh && echo "$JAVA_HOME"')
            return {"FRESHET": self.package(ROOT, self.scratch / "freshet"), "JAVA_HOME": home}
        if need == "postgres":
            return {"PGBIN": self.postgres()}
        if need == "postgres18":
            return {"PGBIN18": self.conda("postgres18", "postgresql=18")}
        if need == "mysql":
            return {"MYSQL_BIN": self.conda("mysql", "mysql-server", "mysql-client")}
        if need == "mariadb":
            return {"MARIADB_HOME": self.unpacked("mariadb-server", "mariadb-server-core", "mariadb-client", "mariadb-client-core")}
        if need == "prometheus":
            return {"PROMETHEUS": self.unpacked("prometheus") + "/bin/prometheus"}
        if need == "seaweedfs":
            return {"WEED": self.conda("seaweedfs", "seaweedfs") + "/weed"}
        if need == "debezium":
            return {"CONNECT_LIB": self.debezium()}
        if need in RELEASES:
            return {RELEASES[need][0]: self.release(need)}
        if not shutil.which(need):
            self.apt(*PROGRAMS.get(need, need).split())
        return {}

    def package(self, checkout, folder):
        archive = self.call(checkout / "bin/package", "--with-testbed")
        folder.mkdir()
        self.call("tar", "-xzf", archive, "-C", folder, "--strip-components=1")
        return str(folder / "bin/freshet")

    def release(self, version):
        clone = self.scratch / f"source-{version}"
        self.call("git", "clone", "-q", "--no-checkout", ROOT, clone)
        self.call("git", "-C", clone, "checkout", "-q", RELEASES[version][1])
        return self.package(clone, self.scratch / version)

    def debezium(self):
        folder = self.scratch / "debezium"
        self.call("bash", "-c", 'source bin/lib/jdk.sh && ./mvnw -q -B -f testbed/open-bugs/debezium.xml dependency:copy-dependencies "$@"', "mvnw",
                  "-DincludeScope=runtime", f"-DoutputDirectory={folder}", f"-DmarkersDirectory={self.scratch / 'markers'}")
        return str(folder)

    def unpacked(self, *packages):
        """The /usr of Debian's packages. They are not installed, so that no service starts."""
        folder = self.scratch / packages[0]
        folder.mkdir()
        with self.locks["apt-get"]:
            self.call("apt-get", "update", "-q")
            self.call("bash", "-c", 'cd "$0" && apt-get download "$@" && for file in *.deb; do dpkg -x "$file" .; done', folder, *packages)
        return str(folder / "usr")

    def postgres(self):
        def servers():
            return sorted(Path("/usr/lib/postgresql").glob("*/bin/initdb")) or list(filter(None, [shutil.which("initdb")]))
        if not servers():
            self.apt("postgresql")
        return str(Path(servers()[-1]).resolve().parent)

    def python(self, modules):
        conda, debian = zip(*(MODULES[module] for module in modules))
        if shutil.which("micromamba") or None in debian:
            folder = self.conda("-".join(modules), "python=3.12", *conda)
        else:
            self.apt(*debian)
            folder = "/usr/bin"
        return {"PATH": folder + os.pathsep + os.environ["PATH"]}

    def conda(self, name, *packages):
        """The folder of programs in an environment with these packages."""
        prefix = KEPT / name
        with self.locks["micromamba"]:
            if not (prefix / "complete").exists():
                shutil.rmtree(prefix, ignore_errors=True)
                self.call("micromamba", "create", "-y", "-q", "-p", prefix, "-c", "conda-forge", *packages)
                (prefix / "complete").touch()
        return str(prefix / "bin")

    def apt(self, *packages):
        with self.locks["apt-get"]:
            self.call("apt-get", "update", "-q")
            self.call("apt-get", "install", "-qy", "--no-install-recommends", *packages)

    def call(self, *command):
        """What the command prints. It is stopped, with its children, when the run's time is up."""
        if not shutil.which(command[0]):
            raise Missing(f"there is no {command[0]}")
        seconds = max(1, round(self.deadline - time.monotonic()))
        with self.log.open("a") as log:
            done = subprocess.run(["timeout", "--kill-after=5", str(seconds), *command], cwd=ROOT, text=True, stdin=subprocess.DEVNULL,
                                  stdout=subprocess.PIPE, stderr=log, env={**os.environ, "DEBIAN_FRONTEND": "noninteractive"})
            log.write(done.stdout)
        if done.returncode != 0:
            raise Missing(f"{Path(command[0]).name} {'ran out of time' if done.returncode == 124 else 'failed'}; see {self.log}")
        return done.stdout.strip()
