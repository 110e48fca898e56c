#!/usr/bin/env bash
# Runs one join with a worker on each node of a Slurm job. FOLDER is shared, and holds the tables and the output.
# Usage: sbatch --nodes N slurm.sh FOLDER --queries ... --base ... --out ...
#SBATCH --job-name nearjoin
#SBATCH --ntasks-per-node 1
#SBATCH --cpus-per-task 8
#SBATCH --mem 16G
#SBATCH --no-kill
set -euo pipefail
served=$1
shift

listen=${NEARJOIN_LISTEN:-0.0.0.0}
address=$SLURMD_NODENAME:${NEARJOIN_PORT:-$((20000 + SLURM_JOB_ID % 5000 * 2))}
keys=$(mktemp -d)
set -m # Each loop gets a process group, so that it ends together with its node.
trap 'rm -rf "$keys"; for loop in $(jobs -p); do kill -- "-$loop"; done' EXIT
nearjoin credentials --out "$keys" --address "$address" > /dev/null

keep_running() { while true; do "$@" || true; sleep 1; done; }

# Under `--mem 0`, a worker takes its usual share of the whole machine.
megabytes=$((${SLURM_MEM_PER_NODE:-${SLURM_MEM_PER_CPU:-0} * SLURM_CPUS_PER_TASK} * 4 / 5))
size=(--threads "$SLURM_CPUS_PER_TASK")
if ((megabytes > 0)); then size+=(--memory "${megabytes}M"); fi

# srun hands the keys to the worker's standard input, so they are on no shared disk.
worker_on() {
  srun --nodes 1 --ntasks 1 --nodelist "$1" --cpus-per-task "$SLURM_CPUS_PER_TASK" \
    nearjoin worker --cluster "$address" --credentials /dev/stdin --listen "$listen:0" --advertise "$1" \
    --serve "$served" "${size[@]}" < "$keys/node.json"
}

# Slurm uses its numbers again, and a coordinator runs whatever its state has queued.
task=$(sha256sum <<< "${SLURM_CLUSTER_NAME:-} $PWD $*" | cut -c -16)
state=$served/nearjoin-state/$SLURM_JOB_ID-$task
keep_running nearjoin coordinator --credentials "$keys/node.json" --listen "$listen:${address##*:}" \
  --advertise "$address" --serve "$served" --state "$state" --expect-workers "$SLURM_JOB_NUM_NODES" &

# A requeued job goes on with its unfinished join. Any other needs a new id, since Slurm uses its own again.
join=(nearjoin join --cluster "$keys/client.json" "$@")
if [[ " $*" != *" --job-id"[\ =]* ]]; then
  prefix=slurm-$task
  job_id=$prefix-$(date +%s)-$RANDOM
  if ((${SLURM_RESTART_COUNT:-0} > 0)); then
    status=(nearjoin status --cluster "$keys/client.json" --patience 5m --json)
    known=$("${status[@]}")
    for earlier in $(grep -oE "$prefix-[0-9]+-[0-9]+" <<< "$known" | sort -u); do
      if [[ $("${status[@]}" "$earlier") =~ \"state\":\ ?\"(queued|running)\" ]]; then job_id=$earlier; fi
    done
  fi
  join+=(--job-id "$job_id")
fi

for node in $(scontrol show hostnames "$SLURM_JOB_NODELIST"); do keep_running worker_on "$node" & done

if [[ " $*" == *" --min-workers"[\ =]* ]]; then
  "${join[@]}"
  exit
fi

# Nodes that are lost at the start must not hold up the job, so it waits for ever fewer.
wanted=$((SLURM_JOB_NUM_NODES - SLURM_JOB_NUM_NODES / 4))
while sleep 15; do
  wanted=$((wanted > 1 ? wanted * 3 / 4 : 1))
  "${join[@]}" --min-workers "$wanted" --detach &> /dev/null || true
done &
"${join[@]}" --min-workers "$wanted"
