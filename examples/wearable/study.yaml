name: resting-pulse
title: Activity, sleep and resting heart rate
terms:
  purpose: research
  currency: USD
  compensation: 5
  description: Your device learns how a week's activity and sleep relate to the next week's resting heart rate.
  eligibility: [age >= 18]
  samples:
    rows: 12
    step: 7d
    columns:
      age: {code: birth_date, aggregate: age}
      steps: {code: steps, aggregate: daily_sum, window: 7d, offset: 7d}
      sleep: {code: sleep, unit: h, aggregate: daily_sum, window: 7d, offset: 7d}
      resting_pulse: {code: 40443-4, unit: /min, aggregate: mean, window: 7d}
schedule: {round_duration: 10s}
cohort_size: 2000
model:
  architecture: linear
  label: resting_pulse
  ranges: {age: [18, 100], steps: [0, 25000], sleep: [3, 12], resting_pulse: [40, 110]}
