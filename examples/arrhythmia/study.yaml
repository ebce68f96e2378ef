# fedfence study create examples/arrhythmia/study.yaml
name: rare-arrhythmia
title: Detecting rare arrhythmias from single heartbeats

terms:
  purpose: arrhythmia_research
  fields: [beat_labels, ecg_waveform, rr_intervals]
  compensation: 5 # minor units (cents) per included update
  currency: USD
  description: |
    Your device trains a heartbeat classifier on your ECG recordings.
    The recordings stay on your device. Only changes to the model leave it.

schedule:
  round_duration: 5s

cohort_size: 400
min_contributors: 20
clip_norm: 1.0

model:
  architecture: mlp
  hidden_size: 16
  preset: ecg_beats
