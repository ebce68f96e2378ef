# A built-in model on a CSV table. sample.csv holds synthetic rows.
name: blood-pressure
title: Predicting cardiovascular risk

terms:
  purpose: cardiovascular_research
  compensation: 2
  currency: EUR
  description: Your device trains a risk model on your age, blood pressure and sleep.

schedule:
  round_duration: 5s

cohort_size: 100
clip_norm: 1.0

model:
  architecture: logistic
  sample_data: sample.csv
  label: risk
  fields: # data field: columns
    demographics: [age]
    blood_pressure: ["bp_*"]
    sleep: [sleep_hours]
    diagnosis: [risk]
