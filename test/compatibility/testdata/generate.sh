#!/usr/bin/env bash
# Writes an archive of every kind of file that a release stores, and of what that release
# prints about them. Run it once per release, and never change the archive.
# Its keys protect nothing. It needs Go, jq, openssl and GNU tar.
#
#   generate.sh RELEASED_BINARY RELEASED_SOURCE_DIRECTORY OUTPUT.tar.gz
set -euo pipefail
binary=$(realpath "$1") source_directory=$(realpath "$2") archive=$(realpath "$3")
script_directory=$(dirname "$(realpath "$0")") work_directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill 2> /dev/null || true; wait; rm -rf "$work_directory"' EXIT
cd "$work_directory"
export FEDFENCE_CLUSTER=cluster
expiry=2999-01-01

fedfence() { "$binary" "$@"; }

# record_output NAME ARGUMENT... saves a command line and its JSON output.
record_output() {
  fedfence "${@:2}" --json | jq '{arguments: $ARGS.positional, output: .}' --args -- "${@:2}" > "expected/$1.json"
}

wait_for_version() {
  until fedfence study show "$1" --json | jq -e ".head_version >= $2" > /dev/null; do sleep 0.2; done
}

pause_study() {
  fedfence study pause "$1"
  until fedfence study show "$1" --json | jq -e '.last_round.state != "open"' > /dev/null; do sleep 0.2; done
}

# enroll_patient NAME ALGORITHM writes an identity file, and a linked device file with the same device key.
enroll_patient() {
  fedfence patient enroll "$1.json" --algorithm "$2"
  jq '{device_format_version: 1, device_key: .patient_key}' "$1.json" > "$1-device.json"
  local public_key fingerprint
  public_key=$(fedfence device key "$1-device.json" --json | jq -r '.device_key | gsub("(?<byte>..)"; "\\x\(.byte)")')
  fingerprint=$(printf %b "$public_key" | sha256sum)
  jq '{device_format_version: 1, device_key}' "$1.json" > "$1-device.json"
  fedfence device link "$1-device.json" "01$(jq -r .patient_id "$1.json")${fingerprint:0:32}"
}

# No certificate expires before $expiry: the authority's is signed again, and the others are renewed.
fedfence init --aggregators 1 --base-port 17400
go run "$script_directory/extend_authority.go" cluster/ca.pem > authority.crt
openssl pkey -in cluster/ca.pem -out authority.key
cat authority.crt authority.key > cluster/ca.pem
jq --rawfile certificate authority.crt '.ca_certificate = $certificate' cluster/cluster.json > description.json
for path in cluster/cluster.json cluster/nodes/*/cluster.json; do cp description.json "$path"; done
rm authority.* description.json
for path in cluster/credentials/*.pem cluster/nodes/*/credential.pem; do fedfence credential renew "$path" --expires $expiry; done

ledger_ids=()
for index in 0 1 2; do
  "$binary" ledger --node cluster/nodes/ledger-$index --log-level error &
  ledger_ids+=($!)
done
"$binary" aggregator --node cluster/nodes/aggregator-0 --log-level error &
aggregator_id=$!

cp "$source_directory/examples/table/sample.csv" .
shrink_study='s/round_duration: 5s/round_duration: 2s/; /^min_contributors/d; s/^cohort_size.*/cohort_size: 10\nmin_contributors: 2\npaused: true/'
sed "$shrink_study; s/^model:/server_optimizer: fedadam\n\n&/" "$source_directory/examples/table/study.yaml" > blood-pressure.yaml
sed "$shrink_study; s/^model:/&\n  hidden_size: 2/" "$source_directory/examples/arrhythmia/study.yaml" > rare-arrhythmia.yaml
fedfence study create blood-pressure.yaml
fedfence study create rare-arrhythmia.yaml
fedfence credential issue auditor dismissed --expires $expiry
fedfence credential revoke auditor dismissed --yes

device_ids=()
for patient in ed25519:ed25519 p256:p256 revoked:ed25519 lost:p256; do
  name=${patient%:*}
  enroll_patient "$name" "${patient#*:}"
  fedfence patient grant "$name.json" blood-pressure --expires $expiry --yes
  "$binary" device run "$name-device.json" --data sample.csv &
  device_ids+=($!)
done
fedfence study resume blood-pressure
wait_for_version blood-pressure 2
fedfence backup backup
fedfence patient revoke revoked.json blood-pressure
fedfence patient rotate-key "$(jq -r .patient_id lost.json)" rotated.json
sed -i 's/compensation: 2/compensation: 3/' blood-pressure.yaml
fedfence study amend blood-pressure.yaml --yes
wait_for_version blood-pressure 4
pause_study blood-pressure
kill "${device_ids[@]}" || true # The device of the rotated key may have exited.

fedfence study resume rare-arrhythmia
fedfence fleet --study rare-arrhythmia --devices 3 --versions 1
pause_study rare-arrhythmia
fedfence study close rare-arrhythmia --yes
for name in pending withdrawn; do
  fedfence patient enroll $name.json
  fedfence patient grant $name.json blood-pressure --expires $expiry --yes
done
fedfence patient revoke --patient "$(jq -r .patient_id withdrawn.json)"

# The aggregator stops first, so that it acquires no epoch after the export.
kill $aggregator_id
wait $aggregator_id
mkdir -p documents models expected/{online,offline}
fedfence backup backup
fedfence ledger export -o documents/ledger.export
fedfence ledger checkpoint -o documents/ledger.checkpoint
fedfence model receipt blood-pressure -o documents/version.tlog-proof
for name in ed25519 p256 revoked rotated pending withdrawn; do
  fedfence patient receipt $name.json -o documents/$name.tlog-proof
  record_output online/audit-$name patient audit $name.json
done
for study in blood-pressure rare-arrhythmia; do
  record_output online/study-$study study show $study --rounds 100
  for version in $(seq 0 "$(fedfence study show $study --json | jq .head_version)"); do
    record_output "online/model-$study-$version" model get $study --version "$version" --force -o "models/$study-$version.safetensors"
  done
done
for path in documents/*; do record_output "offline/verify-${path#*/}" verify "$path"; done
for name in ed25519 p256; do record_output offline/device-$name device key $name-device.json; done
record_output offline/statement statement --export documents/ledger.export
record_output offline/backup backup verify backup

# One replica crashes, so that its state is only in its Raft log.
kill -KILL "${ledger_ids[2]}"
kill "${ledger_ids[@]:0:2}"
wait
if fedfence patient revoke pending.json blood-pressure --timeout 100ms; then exit 1; fi
tar --exclude ballast --exclude '*.lock' --owner 0 --group 0 --sort name -czf "$archive" -- *
