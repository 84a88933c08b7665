#!/usr/bin/python3
"""If ONE lost store's name no longer resolves promptly, no role or reader can open a link to any named host: no
reads, and no failover.

Trigger: the cluster file names hosts, as in the manual. Store 0's host is lost, and the look-up of its name now
times out (5 s, the resolver's default), while the other names resolve at once. Then a reader starts, and later the
root is restarted.
CONTROL=1 loses the same host, but its name still resolves.
"""
import socket
import time

from lib.cluster import CONTROL, ROUTER, SetUp, main, sh, wait_for


def test(lab):
    lab.cluster(flags=["--block-steps", 16])
    cluster = lab.file.read_text()
    for name, address in lab.hosts.items():
        cluster = cluster.replace(f'"{address}:', f'"{name}:')
    lab.file.write_text(cluster)
    # A name server, in this test's own network, that never answers.
    mute = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    mute.bind((ROUTER, 53))

    def names(hosts):
        return "".join(f"{lab.hosts[name]} {name}\n" for name in hosts)

    for name, text in (
        ("hosts", names(lab.hosts)),
        ("resolv.conf", f"nameserver {ROUTER}\noptions attempts:1\n"),
        ("nsswitch.conf", "hosts: files dns\n"),
    ):
        (lab.folder / name).write_text(text)
        sh("mount", "--bind", lab.folder / name, f"/etc/{name}")
    lab.roles_for("h0")
    lab.launch([("h0", "s:100:900")] * 2)
    lab.at(4)
    if lab.settled() == 0:
        raise SetUp("the run did not begin")
    lab.kill("store0")
    if not CONTROL:
        (lab.folder / "hosts").write_text(names(set(lab.hosts) - {"s0"}))
    read = lab.ask("windows", lab.run)
    print(read.stderr.strip())
    lab.kill(f"aggregator{lab.root()}")

    def saved():
        return sum(lab.log(f"aggregator{i}").count("settled steps") for i in range(3))

    before, since = saved(), time.monotonic()
    resumed = wait_for(lambda: saved() > before, 40)
    took = time.monotonic() - since
    return read.returncode == 0 and resumed and took < 10, (
        f"expected a read from the two stores left, and a failover within seconds; the reader exited {read.returncode},"
        " and saving "
        + (f"resumed after {took:.1f} s" if resumed else f"had not resumed after {took:.0f} s")
    )


main(test)
