"""Trains a Llama in 8 stages of 2 replicas behind the lab's links, through a kill and a late join, and exports it.

    PYTHONPATH=examples swarmweave lab exec scenarios/llama-16.yaml --out out/llama -- python scripts/checks/llama.py

The first host is the organiser, with the coordinator and the archive. The last one joins late. The full size needs
about 60 GB of memory, and 42 GB of disk under --out. To fit that, the optimizer is Adafactor, and the archive starts
only after the last step. `--width 1024` has 369M parameters.
"""

import argparse
import contextlib
import json
import logging
import os
import re
import shutil
import subprocess
import threading
import time
from pathlib import Path

import torch
import transformers

import language_model as lm
import swarmweave
from overhead import in_memory_files, occupied
from swarmweave import daemon
from swarmweave.torch import Part, Stage, activation_bytes, causal_lm, mean_loss

RANK, HOSTS = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
NAME, OUT = os.environ["LAB_NAME"], Path(os.environ["LAB_OUT"])
STAGES, MICROBATCHES, STEPS = 8, 8, 10
# The victim dies when the step after this one is under way, and the latecomer starts soon after.
VICTIM, LAST_CALM_STEP = "flat-0", 3


def batch(step, microbatch):
    ids = lm.batch(2, step, microbatch)[0]
    return {"input_ids": ids, "attention_mask": torch.ones_like(ids)}, ids


def load(folder):
    """The weights are mapped from the file, so the other stages' take no memory of the trainer's own."""
    return transformers.AutoModelForCausalLM.from_pretrained(folder).train()


def publish(name, value):
    (hidden := OUT / f".{name}-{NAME}").write_text(json.dumps(value))
    hidden.rename(OUT / name)


def wait_for(name):
    while not (OUT / name).exists():
        time.sleep(0.2)
    return json.loads((OUT / name).read_text())


def private_memory(pid):
    return 1024 * int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


def watch(peer, most):
    """Keeps the peaks of what a volunteer's machine must have."""
    while True:
        time.sleep(0.2)
        with contextlib.suppress(OSError, TypeError):  # a file or the peer has just gone
            now = {
                "trainer": private_memory(os.getpid()) + in_memory_files(),
                "peer": private_memory(peer.daemon.process.pid),
                "disk": occupied(peer.dir.rglob("*")),
            }
            now["state"] = max((file.stat().st_size for file in peer.dir.glob("state/*")), default=0)
            most.update({what: max(size, most.get(what, 0)) for what, size in now.items()})


def volunteer(flags):
    invite, late = wait_for("invite"), RANK == HOSTS - 1
    if late:
        wait_for("killed")
        shutil.rmtree(OUT / VICTIM)
        time.sleep(35)  # until the victim has lost its seat
    began, record = time.monotonic(), {"most": {}, "steps": []}

    def build(stage):
        module = causal_lm.cut(load(OUT / "first"), stage, STAGES)
        return Part(module, torch.optim.Adafactor(module.parameters(), lr=flags.rate))

    with swarmweave.Peer.start(invite, OUT / NAME, name=NAME, ask_router=False) as peer:
        threading.Thread(target=watch, args=(peer, record["most"]), daemon=True).start()
        peer.wait_for(peers=1 if late else 2)
        stage = Stage(peer, build, batch, causal_lm.loss, max_grad_norm=1.0, codec="bfloat16", most_graphs=2)
        record["ready_s"] = time.monotonic() - began
        while stage.steps < STEPS:
            if NAME == VICTIM and stage.steps >= LAST_CALM_STEP:
                threading.Timer(2, die, args=(peer, record)).start()
            began, work = time.monotonic(), stage.step()
            record["stage"], seconds = work.stage, time.monotonic() - began
            if receipt := work.receipt:
                bits = next(member.bits for member in receipt.members if member.name == NAME)
                record["steps"].append({"s": seconds, "bits": bits})
                if work.losses:
                    print(f"step {work.step}: loss {mean_loss(work.losses):.2f}, {seconds:.0f} s", flush=True)
        record["digest"], record["names"] = stage.part.digest(), list(stage.part.parameters())
        peer.finish_save()
        publish(f"{NAME}.json", record | {"cpu_s": time.process_time()})
        wait_for("archive-is-up")  # a peer that leaves then waits until the archive has its state
    publish(f"{NAME}.left", True)


def die(peer, record):
    peer.daemon.process.kill()
    publish(f"{NAME}.json", record | {"cpu_s": time.process_time()})
    publish("killed", True)
    os._exit(0)  # any other status would end the lab


def create_model(width):
    shape = {"hidden_size": width, "intermediate_size": width * 43 // 16, "num_attention_heads": width // 128}
    config = transformers.LlamaConfig(vocab_size=32000, num_hidden_layers=24, **shape)
    model = transformers.LlamaForCausalLM(config)
    model.save_pretrained(OUT / "first")
    print(f"the model has {model.num_parameters():,} parameters", flush=True)


def organise(flags):
    torch.set_num_threads(4)
    create_model(flags.width)
    size = activation_bytes(causal_lm.cut(load(OUT / "first"), 0, STAGES)(batch(0, 0)[0]), "bfloat16")
    run, archive = OUT / "coordinator", OUT / "archive"
    pipeline = {"stages": STAGES, "microbatches": MICROBATCHES, "activation_bytes": size}
    daemon.run("init", "--trial", dir=run, address=f"{os.environ['LAB_ADDRESS']}:7300", target=flags.target, **pipeline)
    services = [daemon.Daemon("coordinator", OUT / "coordinator.log", {}, dir=run)]
    publish("invite", daemon.run("invite", dir=run))
    while len(records := sorted(OUT.glob("[!.]*.json"))) < HOSTS - 1:
        time.sleep(1)
    token = {"SWARMWEAVE_JOIN": daemon.run("invite", "--coordinator", dir=run)}
    services.append(daemon.Daemon("archive", OUT / "archive.log", token, dir=archive))
    while not json.loads(daemon.run("status", "--json", dir=run)).get("archive", {}).get("running"):
        time.sleep(1)
    publish("archive-is-up", True)
    survivors = [record.stem for record in records if record.stem != VICTIM]
    for name in survivors:
        wait_for(f"{name}.left")
    for name in survivors:
        shutil.rmtree(OUT / name)  # the export is to need no volunteer
    print(f"The archive holds {occupied(archive.rglob('*')) / 1e9:.1f} GB.", flush=True)
    subprocess.run([daemon.binary(), "export", OUT / "export", "--dir", archive], check=True)
    for service in reversed(services):
        service.stop()
    shutil.copy(OUT / "first" / "config.json", OUT / "export")
    report({record.stem: json.loads(record.read_text()) for record in records})


@torch.no_grad()
def report(records):
    print("| Peer | Stage | Trainer | Peer | Disk | A state | Ready after, s | Steps | A step, s | Bits | CPU, s |")
    for name, record in sorted(records.items(), key=lambda item: item[1]["stage"]):
        sizes, steps = [f"{size / 1e9:.2f}" for size in record["most"].values()], record["steps"]
        step_s, bits = (torch.tensor([float(step[key]) for step in steps]).nanmedian() for key in ("s", "bits"))
        times = [f"{record['ready_s']:.0f}", len(steps), f"{step_s:.0f}", f"{bits:.1f}", f"{record['cpu_s']:.0f}"]
        print(f"| {name}", record["stage"], *sizes, *times, sep=" | ", end=" |\n")

    export = load(OUT / "export")
    for name, record in records.items():
        if name != VICTIM:
            module = torch.nn.ParameterList(export.get_parameter(tensor) for tensor in record["names"])
            assert Part(module, torch.optim.SGD(module.parameters())).digest() == record["digest"], name
    text = lm.WINDOWS[lm.HELD_OUT][:8]
    before, after = (model(text, labels=text).loss.item() for model in (load(OUT / "first"), export))
    print(f"The export has every survivor's bytes. Its held-out loss is {after:.2f}, and was {before:.2f} at first.")
    assert after < before


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--width", type=int, default=2048, help="of the model: a multiple of 128")
    parser.add_argument("--target", default="15s", help="for a round")
    parser.add_argument("--rate", type=float, default=0.002, help="Adafactor's, relative to each tensor's size")
    logging.basicConfig(format=f"{NAME}: %(message)s")
    transformers.utils.logging.disable_progress_bar()
    torch.manual_seed(0)
    (organise if RANK == 0 else volunteer)(parser.parse_args())


main()
