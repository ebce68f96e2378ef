# fedfence study create examples/arrhythmia/cnn.yaml
name: arrhythmia-cnn
title: Detecting rare arrhythmias from single heartbeats

terms:
  purpose: arrhythmia_research
  fields: [beat_labels, ecg_waveform, rr_intervals]
  compensation: 5 # minor units (cents) per included update
  currency: USD
  description: |
    Your device trains a heartbeat classifier on your ECG recordings.
    The recordings stay on your device. Only changes to the model leave it.
  privacy: {epsilon: 4, max_contributions: 35} # the default
  language: en
  purpose_label: Research on arrhythmias
  field_labels: {beat_labels: Beat types, ecg_waveform: ECG waveform, rr_intervals: Time between beats}
  translations:
    vi:
      title: Phát hiện rối loạn nhịp tim hiếm gặp từ từng nhịp tim
      description: |
        Thiết bị của bạn huấn luyện mô hình phân loại nhịp tim trên các bản ghi điện tâm đồ của bạn.
        Các bản ghi ở lại trên thiết bị của bạn. Chỉ những thay đổi của mô hình được gửi đi.
      purpose_label: Nghiên cứu rối loạn nhịp tim
      field_labels: {beat_labels: Loại nhịp tim, ecg_waveform: Sóng điện tâm đồ, rr_intervals: Thời gian giữa các nhịp}

schedule:
  round_duration: 5s

cohort_size: 1600

# cnn.py has the same layers in PyTorch.
model:
  preset: ecg_beats # 3 inputs from the RR intervals, and then 64 ECG samples
  layers:
    - {type: slice, start: 3}
    - {type: reshape, shape: [1, 64]}
    - {type: convolution, name: first, size: 16, kernel_size: 7, stride: 2, padding: 3}
    - {type: relu}
    - {type: max_pool, kernel_size: 2}
    - {type: convolution, name: second, size: 16, kernel_size: 5, padding: 2}
    - {type: relu}
    - {type: max_pool, kernel_size: 2}
    - {type: flatten, name: waveform}
    - {type: slice, name: intervals, inputs: [input], end: 3}
    - {type: concatenate, inputs: [intervals, waveform]}
    - {type: dense, name: output, size: 5}
