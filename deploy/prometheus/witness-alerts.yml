# The rules of the organization that runs a witness. Scrape each replica's --metrics-address in the job fedfence-witness.
groups:
  - name: fedfence-witness
    rules:
      - alert: FedfenceWitnessHalted
        expr: fedfence_witness_state{state="halted"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has seen a fork or an invalid record. Keep its data directory, whose halt.json has the evidence."

      - alert: FedfenceWitnessNeedsAdministrator
        expr: fedfence_witness_state{state=~"starting|disconnected|lost|unpinned"} == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $labels.state }}. 'fedfence witness status' says why."

      - alert: FedfenceWitnessDown
        expr: up{job="fedfence-witness"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
