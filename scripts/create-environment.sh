#!/usr/bin/env bash
# Creates the conda environment of environment.yml, in place of one that this script made before.
# Usage: create-environment.sh CONDA FOLDER all|program
set -euo pipefail
conda=$1
folder=$2
packages=$3

if [[ -f $folder/.ready && -d $folder/conda-meta ]]; then
  rm -rf "$folder"
elif [[ -e $folder || -L $folder ]] && ! rmdir "$folder" 2> /dev/null; then
  echo "error: $folder exists, and is not an environment that make has finished creating" >&2
  echo "hint: set ENV_DIR to a new folder, or remove this one yourself" >&2
  exit 1
fi

list=$(mktemp --suffix .yml)
# From here on the folder is this script's own, and half an environment is of no use.
trap 'rm -f "$list"; [[ -f $folder/.ready ]] || rm -rf "$folder"' EXIT
if [[ $packages == program ]]; then
  sed '/# Tests and tools/,$d' environment.yml > "$list"
else
  cp environment.yml "$list"
fi
"$conda" env create --yes --quiet --prefix "$folder" --file "$list"
touch "$folder/.ready"
