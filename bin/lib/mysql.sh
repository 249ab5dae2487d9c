# Sourced by bin/test. The tests of Debezium start MySQL or MariaDB servers of their own.
# Debian's "core" packages hold only the programs, and so start no service.

if ! command -v mysqld >/dev/null && [[ ! -x /usr/sbin/mysqld ]]; then
  if ! command -v apt-get >/dev/null; then
    echo "The tests need MySQL or MariaDB: install its server, and put mysqld on the PATH." >&2
    exit 1
  fi
  as_root=(env DEBIAN_FRONTEND=noninteractive)
  [[ $EUID == 0 ]] || as_root=(sudo "${as_root[@]}")
  "${as_root[@]}" apt-get update -q
  "${as_root[@]}" apt-get install -qy --no-install-recommends mariadb-server-core mariadb-client-core
fi
