# Tables for busy keys
