#!/usr/bin/env bash
# Creates the conda environment of environment.yml, in place of one that this script made from another list.
# FOLDER/.ready keeps the list.
# Usage: create-environment.sh CONDA FOLDER all|program
set -euo pipefail
conda=$1
folder=$2
packages=$3

wanted() {
  if [[ $packages == program ]]; then sed '/# Tests and tools/,$d' environment.yml; else cat environment.yml; fi
}
is_ours() { [[ -f $folder/.ready && -d $folder/conda-meta ]]; }

if is_ours; then
  # With no list on record, nothing shows that the environment is outdated, and another checkout may be using it.
  [[ -s $folder/.ready ]] || exit 0
  if cmp -s environment.yml "$folder/.ready" || cmp -s <(wanted) "$folder/.ready"; then exit 0; fi
fi
if [[ -z $conda ]]; then
  echo "error: nearjoin needs micromamba, mamba or conda on the PATH" >&2
  exit 1
fi

if is_ours; then
  rm -rf "$folder"
elif [[ -e $folder || -L $folder ]] && ! rmdir "$folder" 2> /dev/null; then
  echo "error: $folder exists, and is not an environment that make has finished creating" >&2
  echo "hint: set ENV_DIR to a new folder, or remove this one yourself" >&2
  exit 1
fi

list=$(mktemp --suffix .yml)
# From here on the folder is this script's own, and half an environment is of no use.
trap 'rm -f "$list"; [[ -f $folder/.ready ]] || rm -rf "$folder"' EXIT
wanted > "$list"
echo "Creating the environment in $folder"
"$conda" env create --yes --quiet --prefix "$folder" --file "$list"
cat "$list" > "$folder/.ready"
