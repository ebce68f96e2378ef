# A built-in model on a CSV table. sample.csv holds synthetic rows.
name: blood-pressure
title: Predicting cardiovascular risk

terms:
  purpose: cardiovascular_research
  compensation: 2
  currency: EUR
  description: Your device trains a risk model on your age, blood pressure and sleep.
  purpose_label: Research on cardiovascular disease
  field_labels: {demographics: Age, blood_pressure: Blood pressure, sleep: Hours of sleep, diagnosis: Risk category}
  columns: # Whatever is not stated here is inferred from the sample.
    age: {unit: a, range: [0, 120]}
    "bp_*": {unit: "mm[Hg]", range: [20, 300]}
    sleep_hours: {unit: h, range: [0, 24]}

schedule:
  round_duration: 5s

cohort_size: 100

model:
  architecture: logistic
  sample_data: sample.csv
  label: risk
  fields: # data field: columns
    demographics: [age]
    blood_pressure: ["bp_*"]
    sleep: [sleep_hours]
    diagnosis: [risk]
