"""pgbench on a PostgreSQL cluster with data checksums, on an ext4 file system in the guest."""

from conformance.guest.linux_guest import Guest
from lab_harness import wait_until

AS_POSTGRES = "cd /tmp; setpriv --reuid=postgres --regid=postgres --clear-groups"
PROGRAMS = "/usr/lib/postgresql/15/bin"
TEMPLATE = "/tmp/template"
DIRECTORY, PORT = "/postgres", 5432
COPY_DIRECTORY, COPY_PORT = "/copy", 5433
LOG = "/tmp/pgbench"
# The small buffer pool and the frequent checkpoints keep data pages moving, beside the log.
SETTINGS = "-c shared_buffers=1MB -c checkpoint_timeout=30 -c listen_addresses= -c jit=off -k /tmp"

# Like pgbench's TPC-B, but with few enough rows for an emulated CPU.
SCHEMA = """
    CREATE EXTENSION amcheck;
    CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, filler char(400));
    CREATE TABLE history (account int, amount int);
    INSERT INTO accounts SELECT id, 0, id FROM generate_series(1, 5000) AS id;
"""
TRANSACTION = r"""
    \set account random(1, 5000)
    \set amount random(1, 1000000)
    BEGIN;
    UPDATE accounts SET balance = balance + :amount WHERE id = :account;
    INSERT INTO history VALUES (:account, :amount);
    END;
"""


class PostgresWorkload:
    def __init__(self, guest: Guest, disk: str, wal_disk: str | None = None) -> None:
        self._guest = guest
        self._disk = disk
        self._wal_disk = wal_disk

    def start_io(self) -> None:
        self._guest.run_command("""
            chmod 1777 /tmp
            echo postgres:x:100:100::/tmp:/bin/sh >>/etc/passwd
            echo postgres:x:100: >>/etc/group
        """)
        self._run_program(f"initdb --data-checksums --no-sync --no-locale {TEMPLATE}")
        self._guest.run_command(f"""
            mke2fs -q -t ext4 -b 4096 {self._disk}
            mkdir {DIRECTORY}
            mount {self._disk} {DIRECTORY}
            cp -a {TEMPLATE} {DIRECTORY}/data
        """)
        if self._wal_disk:
            self._guest.run_command(f"""
                mke2fs -q -t ext4 -b 4096 {self._wal_disk}
                mkdir {DIRECTORY}-wal
                mount {self._wal_disk} {DIRECTORY}-wal
                mv {DIRECTORY}/data/pg_wal {DIRECTORY}-wal/
                ln -s {DIRECTORY}-wal/pg_wal {DIRECTORY}/data/pg_wal
            """)
        # The cluster must be durable before a snapshot can have it.
        self._guest.run_command("sync")
        self._control_server("start")
        self._run_query(SCHEMA)
        self._guest.run_command(f"printf %s '{TRANSACTION}' >/tmp/transaction.sql")
        self._run_program(
            f"pgbench -h /tmp -n -M prepared -f /tmp/transaction.sql --client=2"
            f" --rate=10 --time=3600 >{LOG} 2>&1 & echo $! >{LOG}.pid"
        )

    def wait_for_progress(self) -> None:
        expected_count = self.count_transactions() + 10
        wait_until(lambda: self.count_transactions() >= expected_count, "commits", timeout=180)

    def stop_and_verify(self) -> None:
        """Checks that every transaction committed, and is intact after a new mount."""
        # SIGALRM ends the run as its time limit would.
        report = self._guest.run_command(f"""
            read pid <{LOG}.pid
            kill -ALRM $pid
            while [ -e /proc/$pid/exe ]; do sleep 0.5; done
            cat {LOG}
        """)
        print(report)
        assert "number of failed transactions: 0 " in report and "error" not in report, report
        self._control_server("stop --mode=immediate")
        self._guest.run_command(f"umount {DIRECTORY}; mount {self._disk} {DIRECTORY}")
        self._control_server("start")
        assert f"actually processed: {self.count_transactions()}\n" in report, report
        self._verify_and_stop_server(DIRECTORY, PORT)

    def verify_copy(self, disk: str, wal_disk: str) -> int:
        """Recovers and checks a second server on clones. Returns its number of transactions."""
        self._guest.run_command(f"""
            mkdir -p {COPY_DIRECTORY} {COPY_DIRECTORY}-wal
            mount {disk} {COPY_DIRECTORY}
            mount {wal_disk} {COPY_DIRECTORY}-wal
            rm {COPY_DIRECTORY}/data/postmaster.pid {COPY_DIRECTORY}/data/pg_wal
            ln -s {COPY_DIRECTORY}-wal/pg_wal {COPY_DIRECTORY}/data/pg_wal
        """)
        self._control_server("start", COPY_DIRECTORY, COPY_PORT)
        transaction_count = self.count_transactions(COPY_PORT)
        self._verify_and_stop_server(COPY_DIRECTORY, COPY_PORT)
        self._guest.run_command(f"umount {COPY_DIRECTORY} {COPY_DIRECTORY}-wal")
        return transaction_count

    def count_transactions(self, port: int = PORT) -> int:
        return int(self._run_query("SELECT count(*) FROM history", port))

    def _verify_and_stop_server(self, directory: str, port: int) -> None:
        difference = "SELECT sum(balance) - (SELECT sum(amount) FROM history) FROM accounts"
        assert int(self._run_query(difference, port)) == 0
        self._run_program(f"pg_amcheck -h /tmp -p {port} --heapallindexed postgres")
        self._control_server("stop", directory, port)
        report = self._run_program(f"pg_checksums --check -D {directory}/data")
        assert "Bad checksums:  0\n" in report, report

    def _control_server(self, action: str, directory: str = DIRECTORY, port: int = PORT) -> None:
        self._run_program(
            f"pg_ctl {action} -t 300 -D {directory}/data -l {LOG}.{port} -o '{SETTINGS} -p {port}'"
        )

    def _run_query(self, query: str, port: int = PORT) -> str:
        return self._run_program(f"psql -h /tmp -p {port} -At -c '{query}'")

    def _run_program(self, command: str) -> str:
        return self._guest.run_command(f"{AS_POSTGRES} {PROGRAMS}/{command}", timeout_seconds=600)
