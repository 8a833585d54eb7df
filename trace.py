#!/usr/bin/env python3
"""Usage: trace.py VARIANT...  Runs the main job while the variants (comma-separated switches) take turns, and prints the mean of each stage in ms."""
import glob, json, os, shutil, subprocess, sys, tempfile, time
E = lambda name, default: type(default)(os.environ.get(name, default))
M, S, MC, D, AGENTS = E("M", 5), E("S", 8), E("MC", 4), E("D", 6), E("AGENTS", 3000)
RS, DRIVER = E("RS", "./rs"), E("DRIVER", "./s3bench")
cpus = sorted(os.sched_getaffinity(0))
take = lambda start, count: ",".join(str(cpus[(start + i) % len(cpus)]) for i in range(count))
DC = E("DC", 4)
SC = max(1, len(cpus) - M * MC - DC)
disk, memory = tempfile.mkdtemp(dir=E("DISK", ".")), tempfile.mkdtemp(dir=E("MEMORY", "/dev/shm"))
os.mkdir(f"{memory}/stats")
open(os.open(f"{memory}/secret", os.O_CREAT | os.O_WRONLY, 0o600), "w").write(os.urandom(24).hex())
address = lambda index, offset=0: f"127.0.0.1:{7000 + 3 * index + offset}"
flags = ["--join", ",".join(address(i) for i in range(min(5, M))), "--secret-file", f"{memory}/secret"]
processes = []
def admin(*arguments):
    result = subprocess.run([RS, *arguments, *flags, "--json"], capture_output=True, text=True)
    return json.loads(result.stdout) if result.returncode == 0 and result.stdout else {}
def wait_until(check):
    deadline = time.time() + 60
    while not check():
        assert time.time() < deadline
        time.sleep(.3)
def read_counters():
    totals = {}
    for process in processes:
        for name, value in json.load(open(f"{memory}/stats/{process.pid}.json")).items():
            totals[name] = totals.get(name, 0) + value
    return totals
try:
    for index in range(M + S):
        role = "metadata" if index < M else "storage"
        command = ["taskset", "-c", take(index * MC, MC) if index < M else take(M * MC, SC), RS, role, "--name", f"{role}-{index}", *flags,
                   "--data-dir", f"{disk if index < M else memory}/{index}", "--state-dir", f"{memory}/{index}.state",
                   "--listen", address(index), "--advertise", address(index), "--admin-listen", address(index, 1)]
        command += ["--tmpfs-dir", memory] if index < M else ["--s3-listen", address(index, 2)]
        environment = os.environ | {"PROTOTYPE_STATISTICS_DIR": f"{memory}/stats", "PROTOTYPE_VARIANTS": " ".join(sys.argv[1:]), "PROTOTYPE_DELAY_US": E("DELAY", "1000")} | ({} if index < M else {"GOMAXPROCS": "2"})
        processes.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=open(f"{memory}/{index}.log", "w"), env=environment))
    wait_until(lambda: admin("init", "--min-part-size", "1KiB", "--replica-count", str(min(5, M))))
    wait_until(lambda: (s := admin("status")).get("healthy") and sum(n["live"] for n in s["nodes"]) == M + S)
    key = admin("key", "create", "driver")
    admin("key", "grant", key["access_key"], "--bucket", "*", "--actions", "all")
    driver = subprocess.Popen(["taskset", "-c", take(len(cpus) - DC, DC), DRIVER, "nightly", "--endpoints", ",".join("http://" + address(i, 2) for i in range(M, M + S)),
        "--access-key", key["access_key"], "--secret-key", key["secret_key"], "--duration", f"{D + 6}s", "--sdk-headers", "--samples", "5",
        "--agents", str(AGENTS), "--customers", "35", "--part-size", "1024", "--list-rate", "20", "--restore-rate", "50"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    time.sleep(5.5)
    before = read_counters()
    time.sleep(D)
    after = read_counters()
    report = json.loads(driver.communicate()[0].splitlines()[-1])
    names = sorted({name.split(":")[2] for name in after if "cpu" not in name})
    print("k/s us/part", *names, [name for name in report["errors"] or {} if "Locked" not in name], report["wrong_answers"])
    for index, variant in enumerate(sys.argv[1:]):
        delta = lambda kind, name: after.get(f"{kind}:{index}:{name}", 0) - before.get(f"{kind}:{index}:{name}", 0)
        count = delta("count", "0commit")
        print(f"{variant}: {count / (delta('count', 'cpu_metadata') / M * 350):.1f} {delta('sum', 'cpu_metadata') / 1000 / M / count:.1f} |",
              *[f"{delta('sum', name) / 1e6 / max(1, delta('count', name)):.1f}" for name in names])
finally:
    for process in processes:
        process.kill()
        process.wait()
    shutil.rmtree(disk), shutil.rmtree(memory)
