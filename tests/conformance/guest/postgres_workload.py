"""pgbench on a PostgreSQL cluster with data checksums, on an ext4 file system in the guest."""

from conformance.guest.linux_guest import Guest
from lab_harness import wait_until

AS_POSTGRES = "cd /tmp; setpriv --reuid=postgres --regid=postgres --clear-groups"
PROGRAMS = "/usr/lib/postgresql/15/bin"
TEMPLATE = "/tmp/template"
DIRECTORY = "/postgres"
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
    def __init__(self, guest: Guest, disk: str) -> None:
        self._guest = guest
        self._disk = disk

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
        self._control_server("start")
        self._run_query(SCHEMA)
        self._guest.run_command(f"printf %s '{TRANSACTION}' >/tmp/transaction.sql")
        self._run_program(
            f"pgbench -h /tmp -n -M prepared -f /tmp/transaction.sql --client=2"
            f" --rate=10 --time=3600 >{LOG} 2>&1 & echo $! >{LOG}.pid"
        )

    def wait_for_progress(self) -> None:
        expected_count = self._count_transactions() + 10
        wait_until(lambda: self._count_transactions() >= expected_count, "commits", timeout=180)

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
        assert f"actually processed: {self._count_transactions()}\n" in report, report
        difference = "SELECT sum(balance) - (SELECT sum(amount) FROM history) FROM accounts"
        assert int(self._run_query(difference)) == 0
        self._run_program("pg_amcheck -h /tmp --heapallindexed postgres")
        self._control_server("stop")
        report = self._run_program(f"pg_checksums --check -D {DIRECTORY}/data")
        assert "Bad checksums:  0\n" in report, report

    def _count_transactions(self) -> int:
        return int(self._run_query("SELECT count(*) FROM history"))

    def _control_server(self, action: str) -> None:
        self._run_program(
            f"pg_ctl {action} -t 300 -D {DIRECTORY}/data -l {LOG}.server -o '{SETTINGS}'"
        )

    def _run_query(self, query: str) -> str:
        return self._run_program(f"psql -h /tmp -At -c '{query}'")

    def _run_program(self, command: str) -> str:
        return self._guest.run_command(f"{AS_POSTGRES} {PROGRAMS}/{command}", timeout_seconds=600)
