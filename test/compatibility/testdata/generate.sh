#!/usr/bin/env bash
# Writes an archive of every kind of file that a release stores, and of what that release
# prints about them. Adapt it to each release, run it once, and never change the archive.
# Its keys protect nothing. It needs Go, jq, openssl, curl, GNU tar, xz, SeaweedFS, and
# Python with NumPy and cryptography.
#
#   generate.sh RELEASED_BINARY RELEASED_SOURCE_DIRECTORY OUTPUT.tar.xz
set -euo pipefail
binary=$(realpath "$1") source_directory=$(realpath "$2") archive=$(realpath "$3")
script_directory=$(dirname "$(realpath "$0")") work_directory=$(mktemp -d)
trap 'jobs -p | xargs -r kill 2> /dev/null || true; wait; rm -rf "$work_directory"' EXIT
cd "$work_directory"
export FEDFENCE_CLUSTER=cluster PYTHONPATH=$source_directory/clients/python/src PYTHONDONTWRITEBYTECODE=1
export AWS_ACCESS_KEY_ID=test-key AWS_SECRET_ACCESS_KEY=test-secret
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
  fedfence patient enroll "$1.json" --algorithm "$2" --json | jq -r .recovery_code > "$1.recovery-code"
  jq '{device_format_version: 1, device_key: .patient_key}' "$1.json" > "$1-device.json"
  local public_key fingerprint
  public_key=$(fedfence device key "$1-device.json" --json | jq -r '.device_key | gsub("(?<byte>..)"; "\\x\(.byte)")')
  fingerprint=$(printf %b "$public_key" | sha256sum)
  jq '{device_format_version: 1, device_key}' "$1.json" > "$1-device.json"
  fedfence device link "$1-device.json" "01$(jq -r .patient_id "$1.json")${fingerprint:0:32}"
}

# start_nodes CLOCK_OFFSET
start_nodes() {
  ledger_ids=()
  for index in 0 1 2; do
    "$binary" ledger --node cluster/nodes/ledger-$index --log-level error --clock-offset "$1" &
    ledger_ids+=($!)
  done
  "$binary" aggregator --node cluster/nodes/aggregator-0 --log-level error --clock-offset "$1" &
  aggregator_id=$!
}

# call_bucket KEY CURL_ARGUMENT...
call_bucket() {
  curl --silent --show-error --fail --noproxy '*' --aws-sigv4 aws:amz:us-east-1:s3 --header 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
    --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" "http://127.0.0.1:17410/history/$1" "${@:2}"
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

mkdir .seaweedfs
(cd .seaweedfs && HOME=$PWD exec weed server -s3 -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.peers=none -master.telemetry=false \
  -master.volumeSizeLimitMB=64 -volume.max=32 -volume.preStopSeconds=0 -s3.port.iceberg=0 -filer.localSocket=filer.sock -s3.localSocket=s3.sock \
  -s3.port=17410 -master.port=17411 -volume.port=17412 -filer.port=17413 &> log) &
store_id=$!
until call_bucket '' --request PUT 2> /dev/null; do sleep 1; done
jq -n '{format_version: 1, endpoint: "http://127.0.0.1:17410", bucket: "history", local_days: 0,
  access_key_id: env.AWS_ACCESS_KEY_ID, secret_access_key: env.AWS_SECRET_ACCESS_KEY}' > object-store.json
for directory in cluster/nodes/ledger-*; do cp object-store.json "$directory"; done

# Records move to segments after an hour.
start_nodes -2h

cp "$source_directory/examples/table/sample.csv" .
shrink_study='s/round_duration: .s/round_duration: 2s/; /^min_contributors/d; s/^cohort_size.*/cohort_size: 10\nmin_contributors: 2\npaused: true/'
sed "$shrink_study; s/^model:/clip_norm: 1\nserver_optimizer: fedadam\n\n&/; s/^terms:/&\n  privacy: none/" "$source_directory/examples/table/study.yaml" > blood-pressure.yaml
sed 's/^name.*/name: long/; /^server_optimizer/d; s/round_duration: 2s/round_duration: 100ms\n  version_limit: 1160/; /^paused/d' blood-pressure.yaml > long.yaml
sed 's/round_duration: 5s/round_duration: 2s/; s/^min_contributors.*/min_contributors: 2\npaused: true/; s/^model:/&\n  hidden_size: 2/' \
  "$source_directory/examples/arrhythmia/study.yaml" > rare-arrhythmia.yaml
sed 's/^name.*/name: large/; s/round_duration: 1s/&\n  version_limit: 2/' "$source_directory/examples/device/study.yaml" > large.yaml
python3 -c 'import fedfence; fedfence.save_model("initial.safetensors", {"weights": [0.0] * 65537})'
for study in blood-pressure rare-arrhythmia long large; do fedfence study create $study.yaml; done
fedfence credential issue auditor dismissed --expires $expiry
fedfence credential revoke auditor dismissed --yes

# One study gets a segment of every kind, and one has models that are too large for a segment.
fedfence fleet --study long --devices 3 --data sample.csv --versions 1160 > /dev/null
for role in ledger aggregator; do # The second start finds that the records are old.
  kill $aggregator_id
  wait $aggregator_id
  kill "${ledger_ids[@]}"
  wait "${ledger_ids[@]}"
  start_nodes 0s
  sleep 3
  fedfence node rotate-secret $role --yes
done

device_ids=()
for patient in ed25519:ed25519 p256:p256 revoked:ed25519 lost:p256; do
  name=${patient%:*}
  enroll_patient "$name" "${patient#*:}"
  for study in blood-pressure rare-arrhythmia; do fedfence patient grant "$name.json" $study --expires $expiry --yes; done
  "$binary" device run "$name-device.json" --data sample.csv &
  device_ids+=($!)
done
fedfence study statistics blood-pressure --timeout 60s
fedfence study resume blood-pressure
wait_for_version blood-pressure 2
fedfence backup backup
fedfence device revoke revoked-device.json --all
fedfence patient rotate-key "$(jq -r .patient_id lost.json)" rotated.json
sed -i 's/compensation: 2/compensation: 3/; /^paused/d' blood-pressure.yaml
fedfence study amend blood-pressure.yaml --yes
wait_for_version blood-pressure 4
pause_study blood-pressure
kill "${device_ids[@]}" || true # The device of the rotated key may have exited.

# The private study makes devices store their spent budget.
device_ids=()
for name in ed25519 p256; do
  "$binary" device run "$name-device.json" --synthetic &
  device_ids+=($!)
done
fedfence study resume rare-arrhythmia
mkdir python
enroll_patient python/linked ed25519
fedfence patient grant python/linked.json rare-arrhythmia --expires $expiry --yes
python3 "$script_directory/generate_python_files.py" "$(fedfence patient invite --json | jq -r .code)"
pause_study rare-arrhythmia
kill "${device_ids[@]}"

for name in pending withdrawn; do
  fedfence patient enroll $name.json
  fedfence patient grant $name.json blood-pressure --expires $expiry --yes
done
fedfence study exclude blood-pressure 5 --reason 'Implausible updates' --yes
fedfence patient close "$(jq -r .patient_id withdrawn.json)" --yes
fedfence study rollback long 3 --yes
fedfence study close long --yes
printf 'mrn,name\n1,An\n2,Binh\n' > patients.csv
fedfence patient invite-all patients.csv --id-column mrn --portal-url https://consent.example.org

# The aggregator stops first, so that it acquires no epoch after the export.
kill $aggregator_id
wait $aggregator_id
mkdir -p documents models expected/{online,offline}
fedfence backup backup
fedfence ledger export -o documents/ledger.export
fedfence verify documents/ledger.export --state replay.state
fedfence ledger checkpoint -o documents/ledger.checkpoint
fedfence model receipt blood-pressure -o documents/version.tlog-proof
for name in ed25519 p256 revoked rotated pending withdrawn; do
  fedfence patient receipt $name.json -o documents/$name.tlog-proof
  record_output online/audit-$name patient audit $name.json
done
auditor=(--credential cluster/credentials/auditor.pem)
for study in blood-pressure rare-arrhythmia long large; do
  record_output online/study-$study study show $study --rounds 2000 "${auditor[@]}"
  head_version=$(fedfence study show $study --json | jq .head_version)
  for version in 0 1 "$head_version"; do
    record_output "online/model-$study-$version" model get $study --version "$version" --optimizer-state --force -o "models/$study-$version.safetensors" "${auditor[@]}"
  done
done
record_output online/results study results blood-pressure "${auditor[@]}"
record_output online/access-log access-log --to "$(date --utc --date '+2 seconds' +%FT%TZ)" --resource export
for path in documents/*; do record_output "offline/verify-${path#*/}" verify "$path"; done
for name in ed25519 p256; do record_output offline/device-$name device key $name-device.json; done
record_output offline/statement statement --export documents/ledger.export
record_output offline/backup backup verify backup

# A replica evicts a segment once its file is an hour old.
find cluster/nodes/ledger-*/data/state/segments -maxdepth 1 -type f -exec touch --date '2 hours ago' {} +
until fedfence member list --json | jq -e 'all(.uploaded_segment_count == 36 and .local_segment_count == 4)' > /dev/null; do sleep 0.2; done
for key in $(call_bucket '' | grep -oP '(?<=<Key>)[^<]+[^/<](?=<)'); do call_bucket "$key" --create-dirs --output "bucket/$key"; done

# One replica crashes, so that its latest state is only in its Raft log.
kill -KILL "${ledger_ids[2]}" $store_id
kill "${ledger_ids[@]:0:2}"
wait
rm cluster/nodes/*/object-store.json
# A replica without segments gives a backup with a snapshot and a tail.
cp -r cluster/nodes/ledger-2 .survivor
rm -r .survivor/data/state/segments
fedfence backup extend snapshot-backup .survivor
if fedfence patient revoke pending.json blood-pressure --timeout 100ms; then exit 1; fi
tar --exclude ballast --exclude '*.lock' --owner 0 --group 0 --sort name -cf - -- * | xz -9e > "$archive"
