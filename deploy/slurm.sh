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

# srun hands the keys to the worker's standard input, so they are on no shared disk.
worker_on() {
  srun --nodes 1 --ntasks 1 --nodelist "$1" --cpus-per-task "$SLURM_CPUS_PER_TASK" \
    nearjoin worker --cluster "$address" --credentials /dev/stdin --listen "$listen:0" --advertise "$1" \
    --serve "$served" --threads "$SLURM_CPUS_PER_TASK" --memory "$((SLURM_MEM_PER_NODE * 4 / 5))M" < "$keys/node.json"
}

keep_running nearjoin coordinator --credentials "$keys/node.json" --listen "$listen:${address##*:}" \
  --advertise "$address" --serve "$served" --state "$served/nearjoin-state/$SLURM_JOB_ID" \
  --expect-workers "$SLURM_JOB_NUM_NODES" &
for node in $(scontrol show hostnames "$SLURM_JOB_NODELIST"); do keep_running worker_on "$node" & done

# A node that is lost at the start must not hold up the job.
nearjoin join --cluster "$keys/client.json" --min-workers "$((SLURM_JOB_NUM_NODES - SLURM_JOB_NUM_NODES / 4))" "$@"
